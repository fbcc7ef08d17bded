package gateway

import (
	"bytes"
	"encoding/json"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

var description = sync.OnceValues(func() (*openapi3.T, error) { return openapi3.NewLoader().LoadFromFile("../../../api/openapi.yaml") })

func described(t *testing.T) *openapi3.T {
	doc, err := description()
	require.NoError(t, err)
	return doc
}

func TestOpenAPIListsExactlyTheRoutes(t *testing.T) {
	doc := described(t)
	require.NoError(t, doc.Validate(t.Context()))
	listed, served := map[string]bool{}, map[string]bool{}
	for path, item := range doc.Paths.Map() {
		for method, operation := range item.Operations() {
			listed[method+" "+path] = operation.Security != nil && len(*operation.Security) > 0 && (*operation.Security)[0]["admin"] != nil
		}
	}
	for _, route := range new(Server).routes() {
		served[strings.Replace(route.pattern, "...", "", 1)] = route.who >= adminReader
	}
	require.Equal(t, served, listed, "each route, and whether it needs the admin")
}

func TestOpenAPISchemasHaveTheFieldsOfPackageAPI(t *testing.T) {
	unchecked := maps.Clone(described(t).Components.Schemas)
	maps.DeleteFunc(unchecked, func(_ string, s *openapi3.SchemaRef) bool { return len(s.Value.Properties) == 0 })
	var check func(reflect.Type)
	check = func(typ reflect.Type) {
		if typ.Kind() == reflect.Slice || typ.Kind() == reflect.Pointer {
			check(typ.Elem())
		}
		if typ.Kind() != reflect.Struct || typ == reflect.TypeFor[time.Time]() {
			return
		}
		var names []string
		for _, field := range reflect.VisibleFields(typ) {
			if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name != "-" && !field.Anonymous {
				names = append(names, name)
				check(field.Type)
			}
		}
		schema := described(t).Components.Schemas[typ.Name()]
		require.NotNil(t, schema, typ.Name())
		require.ElementsMatch(t, names, slices.Collect(maps.Keys(schema.Value.Properties)), typ.Name())
		delete(unchecked, typ.Name())
	}
	for _, v := range []any{
		api.SearchRequest{}, api.SearchResponse{}, api.ExportRequest{}, api.ExportFile{}, api.ExportDone{}, api.Tree{}, api.ErrorResponse{},
		api.PushHeader{}, api.PushLine{}, api.PushResponse{}, api.BlobList{}, api.RepoSettings{}, api.RepoPatch{}, api.RepoList{}, api.Team{},
		api.CountRequest{}, api.CountResponse{}, api.TeamState{}, api.TeamPatch{}, api.Change{},
		api.TeamList{}, api.TokenList{}, api.Deletion{}, api.FormerNameList{}, api.RefList{}, api.Revocation{},
		api.PassRequest{}, api.Pass{}, api.Permissions{},
		api.SyncReport{}, api.SyncName{}, api.Wait{}, api.SyncList{}, api.SignInStart{}, api.ConsentRequest{}, api.Consent{}, api.OwnTokenRequest{}, api.SignInRequest{},
		api.TokenRequest{}, api.Token{}, api.RevokeRequest{}, api.Session{}, api.Status{}, api.DrainRequest{}, api.HoldRequest{}, api.Shape{}, api.WeighRequest{}, api.Weights{}, api.VerifyRequest{}, api.VerifyReport{}, api.FinishedUpgrade{},
		api.MovedEtcd{}, api.Outline{}, api.DefinitionList{}, api.WatchRequest{}, api.WatchList{}, api.Events{},
	} {
		check(reflect.TypeOf(v))
	}
	require.Empty(t, unchecked)
}

// requireDescribed checks every answer that the tests get, and every request that succeeds.
func (c *cluster) requireDescribed(req *http.Request, sent string, r reply) {
	c.Helper()
	_, pattern := c.server.mux.Handler(req)
	method, path, _ := strings.Cut(strings.Replace(pattern, "...", "", 1), " ")
	item := described(c.T).Paths.Value(path)
	if item == nil {
		return // The test is of a route that doesn't exist.
	}
	operation := item.GetOperation(method)
	response := operation.Responses.Status(r.StatusCode)
	if response == nil {
		response = operation.Responses.Default()
	}
	media := response.Value.Content.Get(r.Header.Get("Content-Type"))
	require.NotNil(c, media, "%s answers with %s", pattern, r.Header.Get("Content-Type"))
	c.requireFits(media, r.body)
	for name, header := range response.Value.Headers {
		require.True(c, !header.Value.Required || r.Header.Get(name) != "", "%s lacks %s", pattern, name)
	}
	if r.StatusCode != http.StatusOK {
		return
	}
	for name := range req.URL.Query() {
		if name == described(c.T).Components.SecuritySchemes["sessionID"].Value.Name {
			continue
		}
		require.NotNil(c, operation.Parameters.GetByInAndName("query", name), "%s takes %s", pattern, name)
	}
	if sent != "" {
		for _, media := range operation.RequestBody.Value.Content {
			c.requireFits(media, []byte(sent))
		}
	}
}

func (c *cluster) requireFits(media *openapi3.MediaType, body []byte) {
	c.Helper()
	schema := media.Schema.Value
	if schema.Type.Is("string") {
		return
	}
	if schema.Type.Is("array") { // JSON Lines.
		schema = schema.Items.Value
	}
	for values := json.NewDecoder(bytes.NewReader(body)); values.More(); {
		var v any
		require.NoError(c, values.Decode(&v))
		require.NoError(c, schema.VisitJSON(v), "%s", body)
	}
}
