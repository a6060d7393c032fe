package client

import (
	"errors"
	"net/http"
	"testing"
)

// Bug 3024.
func TestOnlyAWholeOutputIsRead(t *testing.T) {
	c := twoSites(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get(DoubtHeader) != "true" {
			w.WriteHeader(http.StatusConflict)
		}
	}, unasked(t))
	output := Name{Run: 1, Pass: Prompt, Stream: "s000"}
	_, ofBytes := c.Get(t.Context(), output)
	_, ofList := c.OutputFiles(t.Context(), output)
	if !errors.Is(ofBytes, ErrIncomplete) || !errors.Is(ofList, ErrIncomplete) {
		t.Errorf("got %v and %v", ofBytes, ofList)
	}
}

func TestAListingOfNoRunFails(t *testing.T) {
	keeper := func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/runs/77" {
			http.NotFound(w, r)
		}
	}
	c := twoSites(t, keeper, keeper)
	_, ofFrames := c.Frames(t.Context(), 77, "s000")
	_, ofResults := countResults(c.Results(t.Context(), 77, Prompt, ""))
	if StatusOf(ofFrames) != http.StatusNotFound || StatusOf(ofResults) != http.StatusNotFound {
		t.Errorf("got %v and %v", ofFrames, ofResults)
	}
}

// Bug 3026.
func TestAFollowerMustHaveBeenGivenTheLastReplacement(t *testing.T) {
	given, first := replacements{}, Result{Incomplete: true, ReplacedIn: "first"}
	given.note(first)
	if given.check(first) != nil || given.check(Result{Incomplete: true, ReplacedIn: "second"}) == nil {
		t.Error("it does not go by the replacement's name")
	}
}
