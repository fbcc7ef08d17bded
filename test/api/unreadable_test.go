//go:build integration

package api_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// Repeating a term multiplies what each file costs, so that a few files decide whether a request is within its allowance.
// With a timeout of 1 ms it gets no more than that, and the clock plays no part.
func TestPrivateRepositoriesChangeNoAnswer(t *testing.T) {
	for _, nodes := range []string{"1", "2"} {
		t.Run(nodes+" processes", func(t *testing.T) {
			t.Parallel()
			c := harness.UpUnhurried(t, "--shards", "2", "--nodes", nodes, "--replicas", "1")
			w := newWorld(t, c)
			w.put("open", contract.Settings{Public: true})
			open := files{}
			for i := range 1500 {
				open[fmt.Sprintf("src/%d.txt", i)] = fmt.Sprintf("hello world %d\n%s\n", i, strings.Repeat("lorem ipsum ", i%40))
			}
			w.push("open", open)
			w.push("own", numbered(30, "hello mine"))
			questions := probingQuestions(w, rand.New(rand.NewPCG(1, 2)))
			before := firstAnswers(w, questions)
			require.Contains(t, strings.Join(before, ""), `"budget"`)
			require.Contains(t, strings.Join(before, ""), `"exact":false`)

			w.put("secret", contract.Settings{})
			w.push("secret", files{"payroll/merger.go": "hello takeover\n"})
			requireSameAnswers(w, questions, before)
			crowd := numbered(3000, "hello takeover lorem")
			for path, content := range open {
				crowd["payroll/"+path+".go"] = content
			}
			w.push("secret", crowd)
			requireSameAnswers(w, questions, before)
			c.RequireWorkInTime()
		})
	}
}

type question struct {
	caller   *contract.Client
	endpoint string
	fields   map[string]any
}

func probingQuestions(w *world, random *rand.Rand) (questions []question) {
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	for range 40 {
		guess := pick("repo:@/secret", "path:payroll", "merger", "takeover", "content:takeover", "lang:go", "symbol:merger", `/take\w+/`, "hello")
		costly := strings.Repeat(" "+pick("NOT hello", `/w.r.d\s\d$/`, "NOT path:s", `/m.\w+m \d/`, "NOT absent", "world"), 1+random.IntN(200))
		q := question{caller: []*contract.Client{w.admin.As(""), w.user}[random.IntN(2)], endpoint: pick("search", "search", "count", "export")}
		q.fields = map[string]any{"query": w.expand(pick(guess+costly, "NOT "+guess+costly, "( "+guess+" OR lorem )"+costly))}
		if q.endpoint != "export" {
			q.fields["timeout_ms"] = 1
		}
		if q.endpoint == "search" {
			q.fields["limit"] = []int{1, 50, 1000}[random.IntN(3)]
		}
		questions = append(questions, q)
	}
	return questions
}

func firstAnswers(w *world, questions []question) (answers []string) {
	for _, q := range questions {
		answers = append(answers, string(q.ask(w)))
	}
	return answers
}

func requireSameAnswers(w *world, questions []question, before []string) {
	for i, q := range questions {
		require.Equal(w, before[i], string(q.ask(w)), "%s %v", q.endpoint, q.fields)
	}
}

// ask leaves out what is different each time: snapshots, times, an estimate's random sample, and the order of an export.
func (q question) ask(w *world) json.RawMessage {
	var body []byte
	harness.Eventually(w, "the caller's share to allow a request", func(ctx context.Context) (err error) {
		body, err = q.caller.JSON(ctx, http.MethodPost, "/api/v1/"+q.endpoint, q.fields)
		refusal, ok := errors.AsType[*contract.Refusal](err)
		if ok && refusal.Code == "too_broad" {
			body, err = json.Marshal(refusal)
		}
		return err
	})
	lines := strings.Split(strings.TrimSpace(string(body)), "\n")
	var last map[string]any
	require.NoError(w, json.Unmarshal([]byte(lines[len(lines)-1]), &last))
	varying := []string{"snapshot", "cursor", "stats"}
	if last["exact"] == false {
		varying = append(varying, "files", "low", "high", "hint", "suggestion")
	}
	for _, name := range varying {
		delete(last, name)
	}
	kept, err := json.Marshal(last)
	require.NoError(w, err)
	return kept
}
