package openapi_test

import "testing"

// Bug 3302.
func TestEveryErrorHasABody(t *testing.T) {
	for path, methods := range read(t).Paths {
		for method, node := range methods {
			var operation struct{ Responses map[string]map[string]any }
			if method == "parameters" {
				continue
			}
			if err := node.Decode(&operation); err != nil {
				t.Fatal(err)
			}
			for status, answer := range operation.Responses {
				if status >= "400" && answer["content"] == nil && answer["$ref"] == nil {
					t.Errorf("%s %s gives its %s no body", method, path, status)
				}
			}
		}
	}
}
