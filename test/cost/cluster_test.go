//go:build linux && stress

package cost

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

const (
	// unaffordable requires no literal, and has more states than a DFA can keep.
	unaffordable = `/[a-m][a-z ]{18}[n-z] [0-9a-f]{3}\d[a-z]/`
	// patient is the longest timeout, under which a busy machine can't make a shard miss.
	patient = 10_000
)

// up starts a cluster that takes itself to have so many cores.
func up(t *testing.T, cores int, args ...string) *harness.Cluster {
	return upFrom(t, harness.Binary(t), cores, args...)
}

func upFrom(t *testing.T, binary string, cores int, args ...string) *harness.Cluster {
	c := harness.NewCluster(t)
	c.Binary = binary
	c.Env = []string{fmt.Sprint("GOMAXPROCS=", cores)}
	c.Start(append([]string{"--nodes", "2", "--replicas", "1"}, args...)...)
	return c
}

func signIn(t *testing.T, admin *contract.Client, user string) *contract.Client {
	token, err := admin.NewToken(t.Context(), user, 3600)
	require.NoError(t, err)
	return admin.As(token)
}

// push makes a repository, and waits until it can be searched.
func push(t *testing.T, admin *contract.Client, repo string, public bool, count int, file func(i int) contract.File) {
	push := contract.Push{Repo: repo, Commit: "c", Full: true}
	for i := range count {
		push.Files = append(push.Files, file(i))
	}
	require.NoError(t, admin.PutRepo(t.Context(), repo, contract.Settings{Public: public}))
	_, err := admin.Push(t.Context(), push)
	require.NoError(t, err)
}

func awaitIndexed(t *testing.T, admin *contract.Client) {
	harness.Eventually(t, "the pushes to be indexed", func(ctx context.Context) error {
		status, err := admin.Status(ctx)
		if err == nil && status.PendingPushes > 0 {
			err = fmt.Errorf("%d are pending", status.PendingPushes)
		}
		return err
	})
	// A push ceases to be pending just before searches see it. A change of settings is answered only once they see all that came before.
	require.NoError(t, admin.PutRepo(t.Context(), "empty/repo", contract.Settings{}))
}

// babble returns random text from an alphabet.
func babble(random *rand.Rand, alphabet string, size int) string {
	text := make([]byte, size)
	for i := range text {
		text[i] = alphabet[random.IntN(len(alphabet))]
	}
	return string(text)
}

// pushBulk makes 350 MB of public text. Every file has the words "opening" and "closing",
// but only one in each repository has them on neighbouring lines.
func pushBulk(t *testing.T, admin *contract.Client) (repos int) {
	random := rand.New(rand.NewPCG(1, 2))
	for repos = 0; repos < 24; repos++ {
		push(t, admin, fmt.Sprint("bulk/r", repos), true, 256, func(i int) contract.File {
			between := strings.Repeat(babble(random, "abcdefghijklmnopqrstuvwxyz     \n", 4<<10), 14)
			if i == 0 {
				between = strings.Repeat(" ", repos)
			}
			return contract.File{Path: fmt.Sprint(i), Content: "opening(\n" + between + "closing\n"}
		})
	}
	awaitIndexed(t, admin)
	return repos
}

// flood repeats a search on many connections until the test ends. It returns once as many have been answered or refused.
func flood(t *testing.T, caller *contract.Client, connections int, search contract.Search) {
	var running, begun sync.WaitGroup
	begun.Add(connections)
	for range connections {
		running.Go(func() {
			done := sync.OnceFunc(begun.Done)
			defer done()
			for t.Context().Err() == nil {
				_, _ = caller.Search(t.Context(), search) // The flood may be refused.
				done()
			}
		})
	}
	t.Cleanup(running.Wait)
	begun.Wait()
}

// findsAll requires that a search gives so many results, and leaves nothing out, each time on each connection.
func findsAll(t *testing.T, caller *contract.Client, connections, times int, search contract.Search, results int) {
	var all errgroup.Group
	for range connections {
		all.Go(func() error {
			for range times {
				page, err := caller.Search(t.Context(), search)
				if err != nil {
					return err
				}
				if page.Partial || len(page.Results) != results {
					return fmt.Errorf("%d results, with %+v", len(page.Results), page.Coverage)
				}
			}
			return nil
		})
	}
	require.NoError(t, all.Wait())
}

func requireTooBroad(t *testing.T, err error) *contract.Refusal {
	refusal, ok := errors.AsType[*contract.Refusal](err)
	require.True(t, ok, "not a refusal: %v", err)
	require.Equal(t, "too_broad", refusal.Code)
	return refusal
}

// get returns the fields of an answer, including those that contract's types leave out.
func get[Answer any](t *testing.T, caller *contract.Client, path string, params url.Values) (answer Answer) {
	body, err := caller.Do(t.Context(), http.MethodGet, "/api/v1/"+path+"?"+params.Encode(), nil, nil)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(body, &answer))
	return answer
}

// statusFrom searches without a token, from another loopback address than the other clients'.
func statusFrom(t *testing.T, address string, server *harness.Cluster, query string) int {
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(address)}}
	client := &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true}}
	req, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+"/api/v1/search?q="+url.QueryEscape(query), nil)
	require.NoError(t, err)
	resp, err := client.Do(req)
	require.NoError(t, err)
	require.NoError(t, resp.Body.Close())
	return resp.StatusCode
}
