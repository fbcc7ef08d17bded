//go:build integration

package web_test

import (
	"bytes"
	"encoding/json"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/url"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"

	"github.com/spur-search/spur/test/harness"
)

// throughProxy puts a proxy between the tab and the gateway, for answers that a real cluster is slow to give.
func (b *tab) throughProxy(modify func(*http.Response) error) {
	target, err := url.Parse(b.site)
	require.NoError(b.t, err)
	proxy := harness.NewReverseProxy(target)
	proxy.ModifyResponse = modify
	proxy.FlushInterval = -1
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	front := httptest.NewServer(proxy)
	b.t.Cleanup(func() {
		b.quit() // An icon that is still on its way would fail to load, which fails the test.
		front.CloseClientConnections()
		front.Close()
	})
	b.site = front.URL
}

func replaceBody(response *http.Response, body io.Reader) {
	response.Body.Close()
	response.Body = io.NopCloser(body)
	response.Header.Del("Content-Length")
}

func replaceJSON(response *http.Response, value any) error {
	var body bytes.Buffer
	replaceBody(response, &body)
	return api.Encode(&body, value)
}

// refuse replaces an answer, and any cookie that it sets, with a refusal.
func refuse(response *http.Response, code, hint string) error {
	refusal := api.Errorf(code, hint, "the test refuses this")
	response.StatusCode = refusal.Status()
	response.Header.Del("Set-Cookie")
	return replaceJSON(response, api.ErrorResponse{Error: refusal})
}

// loseAShard marks an answer as lacking one of two shards.
func loseAShard(response *http.Response) error {
	var answer map[string]any
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil {
		return err
	}
	answer["partial"], answer["partial_reasons"] = true, []string{api.ReasonShardsMissing}
	answer["shards"] = api.Shards{Total: 2, Missing: 1}
	return replaceJSON(response, answer)
}

func isCall(response *http.Response, method, endpoint string) bool {
	return response.Request.Method == method && response.Request.URL.Path == "/api/v1/"+endpoint
}
