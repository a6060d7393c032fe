package openapi_test

import (
	"context"
	"fmt"
	"maps"
	"net"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/buffer"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/keeper"
	"github.com/halcyon-daq/butterfly/internal/node"
	"github.com/halcyon-daq/butterfly/internal/store"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

const (
	file    = "internal/keeper/openapi/openapi.yaml"
	andThen = "Then run `scripts/test clients`, which holds the description to a running cluster."
)

// notDescribed matches the routes that are WebDAV's, the dashboard's files and documents, or Go's profiles.
var notDescribed = regexp.MustCompile(`^(OPTIONS|PROPFIND|HEAD) |^GET /(\{\$\}$|static/|docs/|debug/pprof/)`)

// exchanged has the types that are sent or answered whole. The types of their fields are found from them.
var exchanged = []any{
	client.Owner{}, client.Event{},
	client.RunSpec{}, client.RunEnd{}, client.Run{}, client.Catalog{}, client.Frame{}, client.PassSpec{}, client.BuildSwitch{},
	client.Story{}, client.Bundle{}, client.RevokeRequest{}, client.Revoked{}, client.Revocation{}, client.Restored{},
	client.ClusterMap{}, client.ApplyRequest{}, client.Applied{}, client.Rereading{},
	client.OutputFile{},
	client.FeedStep{}, client.SlicedFrame{}, client.Maintenance{},
}

type description struct {
	Paths      map[string]map[string]yaml.Node
	Components struct {
		Schemas map[string]struct{ Properties map[string]any }
	}
}

func read(t *testing.T) (d description) {
	if err := yaml.Unmarshal(assert.Must(os.ReadFile("openapi.yaml")), &d); err != nil {
		t.Fatal(err)
	}
	return d
}

// A stopAtListen ends a node when it is about to listen, by when it has all its routes.
type stopAtListen struct {
	wire.TCP
	stop context.CancelFunc
}

func (s stopAtListen) Listen(context.Context, string) (net.Listener, error) {
	s.stop()
	return nil, context.Canceled
}

// publicRoutes starts a real node of each role that has any.
func publicRoutes(t *testing.T) map[string]auth.Scope {
	c := assert.Must(local.Prepare(t.TempDir(), local.DefaultShape(), "butterfly"))
	defer c.Stop()
	routes := map[string]auth.Scope{}
	for _, role := range []struct {
		name cluster.Role
		run  func(context.Context, *node.Node) error
	}{{cluster.Store, store.Run}, {cluster.Buffer, buffer.Run}, {cluster.Keeper, keeper.Run}} { // a keeper's scope for a read replaces a store's
		ctx, stop := context.WithCancel(t.Context())
		env := node.System
		env.Network = stopAtListen{stop: stop}
		err := node.Run(ctx, env, c.Config, c.Config.Select("", role.name)[0].Name, func(ctx context.Context, n *node.Node) error {
			err := role.run(ctx, n)
			maps.Copy(routes, n.Server.PublicRoutes())
			return err
		})
		stop()
		if err != nil {
			t.Fatal(err)
		}
	}
	return routes
}

func TestEveryPublicRouteIsDescribed(t *testing.T) {
	paths, routes := read(t).Paths, publicRoutes(t)
	for _, route := range slices.Sorted(maps.Keys(routes)) {
		method, path, _ := strings.Cut(route, " ")
		method, path = strings.ToLower(method), strings.ReplaceAll(path, "...}", "}")
		operation, described := paths[path][method]
		delete(paths[path], method)
		if !described && !notDescribed.MatchString(route) {
			t.Errorf("%s is not described. Add this under `paths:` in %s, and fill in the capitals. If the path is there already, add only the method.\n%s\n%s",
				route, file, operationToAdd(method, path, routes[route]), andThen)
		}
		var got struct{ Security []map[string][]auth.Scope }
		if described && operation.Decode(&got) == nil && fmt.Sprint(got.Security) != fmt.Sprint(security(routes[route])) {
			t.Errorf("%s needs the scope %q, but %s says %v", route, routes[route], file, got.Security)
		}
	}
	for path, methods := range paths {
		delete(methods, "parameters")
		for method := range methods {
			t.Errorf("no node serves %s %s: remove it from %s", strings.ToUpper(method), path, file)
		}
	}
}

func security(scope auth.Scope) []map[string][]auth.Scope {
	if scope == auth.None {
		return nil
	}
	return []map[string][]auth.Scope{{"token": {scope}}}
}

func operationToAdd(method, path string, scope auth.Scope) string {
	var parameters []string
	for _, match := range regexp.MustCompile(`\{(\w+)\}`).FindAllStringSubmatch(path, -1) {
		parameter := fmt.Sprintf("{name: %s, in: path, required: true, schema: {type: string}, example: EXAMPLE}", match[1])
		if slices.Contains([]string{"run", "pass", "stream", "frame"}, match[1]) {
			parameter = fmt.Sprintf(`{$ref: "#/components/parameters/%s"}`, match[1])
		}
		parameters = append(parameters, parameter)
	}
	return fmt.Sprintf(`
  %s:
    parameters: [%s]
    %s:
      operationId: NAME
      summary: WHAT IT DOES
      security: [{token: [%s]}]
      # If it takes a body: requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/TYPE"}}}}
      responses:
        <<: *ofChange # the usual errors
        "200": {description: WHAT COMES, content: {application/json: {schema: {$ref: "#/components/schemas/TYPE"}}}}

If it is only for the dashboard, add it to notDescribed in openapi_test.go instead. Add each new TYPE of package client to the list "exchanged" in openapi_test.go. The tests will then print its schema.`,
		path, strings.Join(parameters, ", "), method, scope)
}

func TestEveryKeyIsDescribed(t *testing.T) {
	schemas := read(t).Components.Schemas
	types := map[string]reflect.Type{}
	for _, value := range exchanged {
		schemaOf(reflect.TypeOf(value), types)
	}
	for name, typ := range types {
		var toAdd string
		unused := maps.Clone(schemas[name].Properties)
		for key, field := range keysOf(typ) {
			if _, described := unused[key]; !described {
				toAdd += fmt.Sprintf("        %s: {%s, description: WHAT IT MEANS}\n", key, schemaOf(field, types))
			}
			delete(unused, key)
		}
		if toAdd != "" {
			t.Errorf("keys of client.%s are not described. Add them under components.schemas in %s. Pass takes those of PassSpec by itself.\n\n"+
				"    %[1]s:\n      type: object\n      properties:\n%[3]s\n%[4]s Add them to python/src/butterfly/types.py too, if physicists need them.", name, file, toAdd, andThen)
		}
		for key := range unused {
			t.Errorf("client.%s has no key %q: remove it from %s", name, key, file)
		}
	}
}

// keysOf gives a struct's keys in JSON, with their types.
func keysOf(typ reflect.Type) map[string]reflect.Type {
	keys := map[string]reflect.Type{}
	for _, field := range reflect.VisibleFields(typ) {
		if key, _, _ := strings.Cut(field.Tag.Get("json"), ","); key != "" && key != "-" {
			keys[key] = field.Type
		}
	}
	return keys
}

// schemaOf suggests a type's schema, and notes the structs that it refers to.
func schemaOf(typ reflect.Type, structs map[string]reflect.Type) string {
	switch typ.Kind() {
	case reflect.Pointer:
		return schemaOf(typ.Elem(), structs)
	case reflect.Slice:
		return fmt.Sprintf("type: array, items: {%s}", schemaOf(typ.Elem(), structs))
	case reflect.Map:
		return fmt.Sprintf("type: object, additionalProperties: {%s}", schemaOf(typ.Elem(), structs))
	case reflect.Struct:
		if typ != reflect.TypeFor[time.Time]() && structs[typ.Name()] == nil {
			structs[typ.Name()] = typ
			for _, field := range keysOf(typ) {
				schemaOf(field, structs)
			}
		}
		return fmt.Sprintf(`$ref: "#/components/schemas/%s"`, typ.Name())
	case reflect.String:
		return "type: string"
	case reflect.Bool:
		return "type: boolean"
	case reflect.Float64:
		return "type: number"
	default:
		return "type: integer"
	}
}
