package gitpush_test

import (
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/harness"
)

// historyServer is what a random history pushes o/r to.
type historyServer struct {
	// pusher's client loses an answer whenever the history says so, and admin never.
	admin  *client.Client
	pusher func() *client.Client
	// readable returns the commits that ann gets, by ref. The default branch has no name.
	readable func() commits
	// These need a real cluster, and do nothing on the model. usePushToken says whether pusher can only push. syncOnce reports whether it has run.
	usePushToken      func(bool)
	pushAsLastRelease func(args []string)
	syncOnce          func(path string) bool
	// refuse turns on or off the refusal of refs as too large.
	refuse func(bool)
	// paths returns those of the default branch and of all refs.
	paths func() []string
}

func startModel(t *testing.T, loses func() bool) historyServer {
	model := pushtest.NewServer(t)
	pusher := clientByProxy(t, client.Config{Server: model.Client.Server()}, loses, new(atomic.Bool))
	return historyServer{
		admin:             model.Client,
		pusher:            func() *client.Client { return pusher },
		usePushToken:      func(bool) {},
		pushAsLastRelease: func([]string) {},
		syncOnce:          func(string) bool { return false },
		readable: func() commits {
			readable := commits{}
			if model.Files("o/r") == nil || len(model.Repo("o/r").Readers) == 0 {
				return readable
			}
			indexed := model.Refs("o/r")
			indexed[""] = model.Repo("o/r").AcknowledgedCommit
			for ref, commit := range indexed {
				if len(model.Readable(api.LongName("o/r", ref))) > 0 {
					readable[ref] = commit
				}
			}
			return readable
		},
		refuse: func(refuses bool) {
			model.MaxRefFiles = 0
			if refuses {
				model.MaxRefFiles = 1
			}
		},
		paths: func() []string {
			indexed := model.Files("o/r")
			if indexed == nil {
				return nil
			}
			for ref := range model.Refs("o/r") {
				maps.Copy(indexed, model.Files(api.LongName("o/r", ref)))
			}
			return slices.Sorted(maps.Keys(indexed))
		},
	}
}

// startCluster runs real processes. Their limits are too high to reach, so the proxy does the refusing.
func startCluster(t *testing.T, loses func() bool) historyServer {
	cluster := harness.Up(t, "--shards=1", "--nodes=1", "--replicas=1")
	config := client.Config{Server: cluster.URL, Token: cluster.AdminToken}
	admin, err := client.New(config)
	require.NoError(t, err)
	var refuses atomic.Bool
	tokenOf := func(req api.TokenRequest) client.Config {
		token, err := admin.CreateToken(t.Context(), req)
		require.NoError(t, err)
		return client.Config{Server: cluster.URL, Token: token.Token}
	}
	ann, err := client.New(tokenOf(api.TokenRequest{User: "ann"}))
	require.NoError(t, err)
	pushers, pushOnly := map[bool]*client.Client{
		false: clientByProxy(t, config, loses, &refuses),
		true:  clientByProxy(t, tokenOf(api.TokenRequest{User: "ci", Push: []string{"o"}}), loses, &refuses),
	}, false
	run := func(program string, args ...string) {
		cmd := exec.CommandContext(t.Context(), program, args...)
		cmd.Env = append(os.Environ(), "SPUR_SERVER="+cluster.URL, "SPUR_TOKEN="+cluster.AdminToken)
		out, err := cmd.CombinedOutput()
		t.Log("  ", err, string(out))
	}
	return historyServer{
		admin:             admin,
		pusher:            func() *client.Client { return pushers[pushOnly] },
		usePushToken:      func(uses bool) { pushOnly = uses },
		pushAsLastRelease: func(args []string) { run(harness.LastBinary(t), append([]string{"push"}, args...)...) },
		syncOnce: func(path string) bool {
			run(harness.Binary(t), "sync", "--once", "--data", t.TempDir(), path)
			return true
		},
		readable: func() commits {
			harness.AwaitSettled(t, cluster.Admin)
			readable := commits{}
			_, err := ann.Export(t.Context(), "repo:o/r ref:*", func(found *api.ExportFile) error {
				readable[found.Ref] = found.Commit
				return nil
			})
			require.NoError(t, err)
			return readable
		},
		refuse: refuses.Store,
		paths: func() (paths []string) {
			harness.AwaitSettled(t, cluster.Admin)
			done, err := admin.Export(t.Context(), "repo:o/r ref:*", func(found *api.ExportFile) error {
				paths = append(paths, found.Path)
				return nil
			})
			require.NoError(t, err)
			require.False(t, done.Partial)
			return paths
		},
	}
}

// clientByProxy asks loses once each request has had its effect. While refuses is set, no push gets through.
func clientByProxy(t *testing.T, config client.Config, loses func() bool, refuses *atomic.Bool) *client.Client {
	target, err := url.Parse(config.Server)
	require.NoError(t, err)
	forward := harness.NewReverseProxy(target)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if refuses.Load() && r.URL.Path == "/api/v1/push" {
			_, _ = io.Copy(io.Discard, r.Body)
			http.Error(w, "<h1>Too large</h1>", http.StatusRequestEntityTooLarge)
			return
		}
		answer := httptest.NewRecorder()
		forward.ServeHTTP(answer, r)
		if loses() {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		maps.Copy(w.Header(), answer.Header())
		w.WriteHeader(answer.Code)
		_, _ = answer.Body.WriteTo(w)
	}))
	t.Cleanup(proxy.Close)
	config.Server = proxy.URL
	c, err := client.New(config)
	require.NoError(t, err)
	return c
}

func TestAProxysOwn413StopsNoLaterRef(t *testing.T) {
	w := newWithRefs(t)
	w.pushes(commits{})
	w.Git("tag", "v1")
	w.Git("tag", "v2")
	var refuses atomic.Bool
	refuses.Store(true)
	w.server.Client = clientByProxy(t, client.Config{Server: w.server.Client.Server()}, func() bool { return false }, &refuses)
	result, err := w.try()
	require.NoError(t, err)
	require.Len(t, result.LeftOut, 2)
	require.Contains(t, result.LeftOut[1].Reason, "413")
}
