package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
)

// script answers each request with its next reply, and with the last one from then on.
type script struct {
	replies []reply
	bodies  []string
}

type reply struct {
	status int
	header http.Header
	body   string
	err    error
	// cut breaks the connection after the body.
	cut bool
}

var (
	// ok has a field of each kind of write's answer.
	ok     = reply{status: http.StatusOK, body: `{"version": "1", "deleted": "o/r", "commit": "c", "ended": 1, "draining": true}`}
	broken = reply{err: io.ErrUnexpectedEOF}
	cutOff = reply{status: http.StatusOK, body: `{"version":`, cut: true}
)

func refuse(code, retryAfter string) reply {
	refusal := api.Error{Code: code}
	return reply{status: refusal.Status(), header: http.Header{"Retry-After": {retryAfter}}, body: fmt.Sprintf(`{"error": {"code": %q}}`, code)}
}

func (s *script) RoundTrip(r *http.Request) (*http.Response, error) {
	next := s.replies[min(len(s.bodies), len(s.replies)-1)]
	var body []byte
	var err error
	if r.Body != nil {
		defer r.Body.Close()
		body, err = io.ReadAll(r.Body)
	}
	s.bodies = append(s.bodies, string(body))
	if err = errors.Join(err, next.err); err != nil {
		return nil, err
	}
	var answer io.Reader = strings.NewReader(next.body)
	if next.cut {
		answer = io.MultiReader(answer, iotest.ErrReader(io.ErrUnexpectedEOF))
	}
	return &http.Response{StatusCode: next.status, Header: next.header, Body: io.NopCloser(answer)}, nil
}

func scripted(t *testing.T, server string, replies ...reply) (*client.Client, *script) {
	s := &script{replies: replies}
	c, err := client.New(client.Config{Server: server, Token: "secret", Transport: s})
	require.NoError(t, err)
	return c, s
}

const loopback = "http://127.0.0.1:7070"

func onePush(base *string) client.Push {
	return client.Push{
		Header: api.PushHeader{Repo: "o/r", Commit: "c", Base: base, Full: true, Files: 1, Key: "k"},
		Lines:  func(yield func(api.PushLine, error) bool) { yield(api.PushLine{Path: "a", Content: new("")}, nil) },
	}
}

const onePushBody = `{"repo":"o/r","commit":"c","base":"","full":true,"files":1,"key":"k"}` + "\n" + `{"path":"a","content":""}` + "\n"

func TestWaitsAsToldAndThenGivesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // The clock is a fake one.
		c, s := scripted(t, loopback, refuse(api.CodeRateLimited, "7"))
		began := time.Now()
		_, err := c.Search(t.Context(), api.SearchRequest{Query: "x"})
		require.True(t, api.HasCode(err, api.CodeRateLimited))
		require.Len(t, s.bodies, 3)
		require.Equal(t, 14*time.Second, time.Since(began))
	})
}

func TestRepeatsOnlyWhatIsSafe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		for name, call := range map[string]struct {
			safe bool
			do   func(*client.Client) error
		}{
			"at a version": {true, func(c *client.Client) error {
				return errorOf(c.PatchRepoAt(ctx, "o/r", "1", api.RepoPatch{Public: new(true)}))
			}},
			"one token":        {true, func(c *client.Client) error { return c.RevokeTokens(ctx, api.RevokeRequest{ID: "1"}) }},
			"a user's tokens":  {false, func(c *client.Client) error { return c.RevokeTokens(ctx, api.RevokeRequest{User: "ann"}) }},
			"create":           {false, func(c *client.Client) error { return errorOf(c.CreateRepo(ctx, "o/r", api.RepoSettings{})) }},
			"all settings":     {false, func(c *client.Client) error { return c.PutRepo(ctx, "o/r", api.RepoSettings{}) }},
			"members":          {false, func(c *client.Client) error { return c.PutTeam(ctx, "t", []string{"ann"}) }},
			"joining":          {false, func(c *client.Client) error { return c.PatchTeam(ctx, "t", api.TeamPatch{Add: []string{"ann"}}) }},
			"drain":            {false, func(c *client.Client) error { return c.Drain(ctx, api.DrainRequest{Machine: "m"}) }},
			"settings":         {false, func(c *client.Client) error { return c.PatchRepo(ctx, "o/r", api.RepoPatch{Public: new(true)}) }},
			"push with a base": {false, func(c *client.Client) error { _, err := c.Push(ctx, onePush(new(""))); return err }},
			"push without":     {false, func(c *client.Client) error { _, err := c.Push(ctx, onePush(nil)); return err }},
			"rename":           {false, func(c *client.Client) error { return c.PatchRepo(ctx, "o/r", api.RepoPatch{Name: new("o/s")}) }},
			"delete":           {false, func(c *client.Client) error { return c.DeleteRepo(ctx, "o/r") }},
		} {
			for _, unknown := range []reply{refuse(api.CodeUnavailable, "1"), broken, cutOff, {status: http.StatusBadGateway, body: "<html>"}} {
				c, _ := scripted(t, loopback, unknown, ok)
				require.Equal(t, call.safe, call.do(c) == nil, name)
			}
			c, s := scripted(t, loopback, refuse(api.CodeRateLimited, "1"), ok)
			require.NoError(t, call.do(c), name)
			require.Equal(t, s.bodies[0], s.bodies[1], name)

			c, _ = scripted(t, loopback, refuse(api.CodeForbidden, ""), ok)
			require.True(t, api.HasCode(call.do(c), api.CodeForbidden), name)
		}
	})
}

// The supervisor of `spur up` accepts and closes connections while it restarts the gateway.
func TestAConnectionThatClosesBeforeTheRequestIsSentCountsAsBroken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			return near, far.Close()
		}}
		c, err := client.New(client.Config{Server: loopback, Transport: transport, RetryFor: -1})
		require.NoError(t, err)
		awaitClose := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { time.Sleep(time.Second) }}
		_, err = c.Search(httptrace.WithClientTrace(t.Context(), awaitClose), api.SearchRequest{Query: "x"})
		require.True(t, client.IsUnanswered(err), "%v", err)
	})
}

func TestPushIsCompressedExceptOnLoopback(t *testing.T) {
	c, s := scripted(t, loopback, ok)
	_, err := c.Push(t.Context(), onePush(new("")))
	require.NoError(t, err)
	require.Equal(t, []string{onePushBody}, s.bodies)

	c, s = scripted(t, "https://spur.example", ok)
	_, err = c.Push(t.Context(), onePush(new("")))
	require.NoError(t, err)
	plain, err := zstd.DecodeTo(nil, []byte(s.bodies[0]))
	require.NoError(t, err)
	require.Equal(t, onePushBody, string(plain))
}

func TestFailingSourceAbandonsThePush(t *testing.T) {
	c, s := scripted(t, "https://spur.example", ok)
	push := onePush(new(""))
	push.Lines = func(yield func(api.PushLine, error) bool) { yield(api.PushLine{}, io.ErrUnexpectedEOF) }
	_, err := c.Push(t.Context(), push)
	require.Equal(t, io.ErrUnexpectedEOF, err)
	require.Len(t, s.bodies, 1)
}

func TestExportWithoutItsClosingLineFails(t *testing.T) {
	for _, body := range []string{"", `{"repo": "o/r"}`, `{"repo": "o/r"} {"done": tr`, `{"error": {"code": "unavailable"}}`} {
		c, _ := scripted(t, loopback, reply{status: http.StatusOK, body: body})
		_, err := c.Export(t.Context(), "x", func(*api.ExportFile) error { return nil })
		require.ErrorIs(t, err, client.ErrCutOff, body)
	}
}

func TestAnotherServersAnswersAreNotTakenForSpurs(t *testing.T) {
	for _, status := range []int{http.StatusTemporaryRedirect, http.StatusNotFound} {
		c, s := scripted(t, loopback, reply{status: status, header: http.Header{"Location": {"http://127.0.0.1:7071/"}}}, ok)
		_, err := c.Repo(t.Context(), "o/r")
		require.ErrorContains(t, err, "is that a Spur server?")
		require.False(t, api.HasCode(err, api.CodeNotFound))
		require.Len(t, s.bodies, 1)
	}
	_, err := client.New(client.Config{Server: "localhost:7070"})
	require.ErrorContains(t, err, "not a URL")
}

func TestAProxysOwnAnswerFailsEveryCall(t *testing.T) {
	ctx := t.Context()
	for _, page := range []string{"", "<html>Back soon.</html>", "{}", "null", `{"status": "maintenance"}`, `{"name": "proxy", "version": "2.4.1", "commit": "9f2c"}`} {
		c, _ := scripted(t, loopback, reply{status: http.StatusOK, body: page})
		for name, err := range map[string]error{
			"revoke":   c.RevokeTokens(ctx, api.RevokeRequest{User: "ann"}),
			"put":      c.PutRepo(ctx, "o/r", api.RepoSettings{}),
			"patch":    c.PatchRepo(ctx, "o/r", api.RepoPatch{Public: new(false)}),
			"delete":   c.DeleteRepo(ctx, "o/r"),
			"set team": c.PutTeam(ctx, "t", nil),
			"leave":    c.PatchTeam(ctx, "t", api.TeamPatch{Remove: []string{"ann"}}),
			"drain":    c.Drain(ctx, api.DrainRequest{Machine: "m"}),
			"status":   errorOf(c.Status(ctx)),
			"repo":     errorOf(c.Repo(ctx, "o/r")),
			"team":     errorOf(c.Team(ctx, "t")),
			"push":     errorOf(c.Push(ctx, onePush(nil))),
			"search":   errorOf(c.Search(ctx, api.SearchRequest{Query: "x"})),
			"file":     errorOf(c.File(ctx, "o/r", "f", "")),
		} {
			require.ErrorContains(t, err, "is that a Spur server?", "%s, answered with %q", name, page)
		}
	}
}

func errorOf[T any](_ T, err error) error { return err }

func TestAProxysOwn429IsWaitedFor(t *testing.T) {
	for _, body := range []string{"<h1>Slow down</h1>", `{"error": {"code": "TooManyRequests"}}`} {
		synctest.Test(t, func(t *testing.T) {
			c, _ := scripted(t, "http://127.0.0.1", reply{status: http.StatusTooManyRequests, header: http.Header{"Retry-After": {"3"}}, body: body}, ok)
			began := time.Now()
			require.NoError(t, c.DeleteRepo(t.Context(), "o/r"))
			require.Equal(t, 3*time.Second, time.Since(began))
		})
	}
}

func TestEachPushHasAKeyOfItsOwnThatItsRetriesShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, s := scripted(t, loopback, refuse(api.CodeRateLimited, "1"), ok)
		push := onePush(new(""))
		push.Header.Key = ""
		require.NoError(t, errorOf(c.Push(t.Context(), push)))
		require.NoError(t, errorOf(c.Push(t.Context(), push)))
		require.Len(t, s.bodies, 3)
		require.Regexp(t, `"key":"\w{26}"`, s.bodies[0])
		require.Equal(t, s.bodies[0], s.bodies[1])
		require.NotEqual(t, s.bodies[0], s.bodies[2])
	})
}
