//go:build linux && stress

package cost

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func TestCallersOnOneCluster(t *testing.T) {
	// A shard process that counts on more cores than there are can't keep any free for a cheap search.
	c := up(t, min(8, runtime.NumCPU()), "--shards", "16")
	repos := pushBulk(t, c.Admin)
	user, stranger := signIn(t, c.Admin, "user"), c.Admin.As("")
	const cheapRegex = `/opening\(\n {7}closing/ repo:bulk/r7 path:/^0$/`

	t.Run("a regex whose words are in every file is answered if it is affordable", func(t *testing.T) {
		findsAll(t, user, 1, 1, contract.Search{Query: `/opening\W*\n\s*closing/`, TimeoutMS: patient}, repos)
	})
	t.Run("a costly regex doesn't make a caller's others wait in single file", func(t *testing.T) {
		alone := signIn(t, c.Admin, "alone")
		flood(t, alone, 32, contract.Search{Query: `/opening\W*\n\s*closing/`, TimeoutMS: patient})
		findsAll(t, alone, 15, 20, contract.Search{Query: cheapRegex}, 1)
	})
	t.Run("a flood of literals gets no search of another refused", func(t *testing.T) {
		random := rand.New(rand.NewPCG(3, 4))
		literals := make([]string, 250)
		for i := range literals {
			literals[i] = babble(random, "abcdefghijklmnopqrstuvwxyz", 6)
		}
		flood(t, signIn(t, c.Admin, "greedy"), 80, contract.Search{Query: strings.Join(literals, " OR "), TimeoutMS: patient})
		findsAll(t, user, 4, 25, contract.Search{Query: "opening repo:bulk/r7 path:/^0$/"}, 1)
	})
	t.Run("a stranger's flood gets neither another stranger nor the admin refused", func(t *testing.T) {
		flood(t, stranger, 32, contract.Search{Query: unaffordable})
		findsAll(t, c.Admin, 4, 25, contract.Search{Query: cheapRegex}, 1)
		for range 50 {
			require.Equal(t, http.StatusOK, statusFrom(t, "127.0.0.2", c, cheapRegex))
		}
	})
}

func TestARefusalComesFromASampleOfShards(t *testing.T) {
	const shards = 2000
	c := up(t, 2, "--shards", fmt.Sprint(shards))
	pushBulk(t, c.Admin)
	// This is unaffordable even with the longest timeout, which a stalled machine can't use up.
	var terms []string
	for gap := 14; gap < 30; gap++ {
		terms = append(terms, strings.Replace(unaffordable, "18", fmt.Sprint(gap), 1))
	}
	_, err := signIn(t, c.Admin, "greedy").Search(t.Context(), contract.Search{Query: strings.Join(terms, " OR "), TimeoutMS: patient})
	t.Log(requireTooBroad(t, err).Hint)
	require.Contains(t, requireTooBroad(t, err).Hint, "Filling a page would take about")

	slow := get[api.Status](t, c.Admin, "status", nil).SlowQueries
	require.Len(t, slow, 1)
	t.Logf("refused in %v ms, with %+v", slow[0].TookMS, slow[0].Work)
	require.Equal(t, "user:greedy", slow[0].Caller)
	require.Positive(t, slow[0].Work.ShardsAsked)
	require.Less(t, slow[0].Work.ShardsAsked, shards/6)
	require.Less(t, slow[0].Work.ChargedMS, 0.1*patient, "the caller's share is one core")
	require.Positive(t, slow[0].Work.SlowestMS)

	answer := get[api.SearchResponse](t, c.Admin, "search", url.Values{"q": {"opening"}, "timeout_ms": {fmt.Sprint(patient)}})
	require.Equal(t, shards, answer.Stats.Work.ShardsAsked)
}

func TestAPathRegexIsChargedForItsWork(t *testing.T) {
	c, random := up(t, 2, "--shards", "8"), rand.New(rand.NewPCG(5, 6))
	const pathMB = 48
	push(t, c.Admin, "long/paths", true, 100_000, func(int) contract.File {
		return contract.File{Path: babble(random, "abcdefghijklmnopqrstuvwxyz", 240) + "/0" + babble(random, "abcdefghijklmnopqrstuvwxyz", 240)}
	})
	awaitIndexed(t, c.Admin)
	// Its paths are all of one blob, which must not make the estimate absurd.
	params := url.Values{"q": {`path:/[a-m][a-z]{18}[n-z]\d$/`}, "timeout_ms": {fmt.Sprint(patient)}}
	work := get[api.SearchResponse](t, c.Admin, "search", params).Stats.Work
	require.NotNil(t, work)
	require.Greater(t, work.ChargedMS, 2.0*pathMB, "building DFA states costs more than a step a byte")
}

func TestPrivateCodeChangesNoAnswerOrStats(t *testing.T) {
	// There are so many private candidates that passing over them would outlast the timeout of 1 ms.
	c, random := upFrom(t, harness.UnhurriedBinary(t), 2, "--shards", "8"), rand.New(rand.NewPCG(7, 8))
	push(t, c.Admin, "open/repo", true, 60_000, func(i int) contract.File {
		return contract.File{Path: fmt.Sprint("open/", i), Content: fmt.Sprintln("hello", i)}
	})
	awaitIndexed(t, c.Admin)
	queries := []string{"secretword", `/secret\w+/`, "path:hidden", `path:/hid+en.*go$/`, "NOT hello lang:go", "absentword"}
	ask := func(query string) map[string]any {
		answer := get[map[string]any](t, c.Admin.As(""), "search", url.Values{"q": {query}, "timeout_ms": {"1"}})
		require.Len(t, answer["stats"], 1, "only took_ms")
		delete(answer, "stats")
		delete(answer, "snapshot")
		return answer
	}
	before := map[string]map[string]any{}
	for _, query := range queries {
		before[query] = ask(query)
	}
	requireSameAnswers := func() {
		for query, expected := range before {
			for range 5 {
				require.Equal(t, expected, ask(query), query)
			}
		}
	}
	requireSameAnswers()
	push(t, c.Admin, "closed/repo", false, 200_000, func(i int) contract.File {
		return contract.File{Path: fmt.Sprintf("hidden/%d.go", i), Content: "secretword\n" + babble(random, "abcdefghijklmnopqrstuvwxyz     \n", 100)}
	})
	awaitIndexed(t, c.Admin)
	requireSameAnswers()
	harness.RequireLittleWork(t, c.Admin, 5*time.Millisecond)
	// Work that isn't counted would slow every answer, and a stall only some.
	for query, expected := range before {
		harness.Eventually(t, "a quick answer to "+query, func(context.Context) error {
			began := time.Now()
			require.Equal(t, expected, ask(query), query)
			if took := time.Since(began); took > 20*time.Millisecond {
				return fmt.Errorf("it took %v", took)
			}
			return nil
		})
	}
}

func TestASlowGatewayRefusesNothing(t *testing.T) {
	fleet := harness.NewFleet(t, harness.Shape{
		Members: map[string]int{harness.Etcd: 1, harness.Catalog: 1, harness.Gateway: 1, harness.Shard: 2}, Shards: 4, Replicas: 1,
	})
	gateway := fleet.Members(harness.Gateway)[0]
	push(t, gateway.Admin, "open/repo", true, 1, func(int) contract.File { return contract.File{Path: "a", Content: "hello\n"} })
	awaitIndexed(t, gateway.Admin)
	// This opens the connections to the shards, which would take several of the slow round trips.
	findsAll(t, gateway.Admin, 1, 1, contract.Search{Query: "hello", TimeoutMS: patient}, 1)
	fleet.Delay(gateway.Name, 200*time.Millisecond)
	findsAll(t, signIn(t, gateway.Admin, "user"), 200, 15, contract.Search{Query: "hello"}, 1)
}

func TestAQueryThatIsTooLongIsNotCharged(t *testing.T) {
	c := up(t, 2, "--shards", "8")
	greedy, other := signIn(t, c.Admin, "greedy"), signIn(t, c.Admin, "other")
	for range 5 {
		findsAll(t, other, 1, 1, contract.Search{Query: "word", TimeoutMS: patient}, 0)
		_, err := greedy.Search(t.Context(), contract.Search{Query: strings.Repeat("word ", 200_000)})
		require.Equal(t, http.StatusBadRequest, contract.StatusOf(err), err)
	}
}
