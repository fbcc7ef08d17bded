package checker

import (
	"cmp"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/lab/checker/oracle"
)

const repoName = "ns/r"

// story builds a record about one repository. Each call follows the one before.
type story struct {
	events      []event
	now         time.Duration
	unsettled   string
	mayLoseData bool
	spread      []string
}

// newStory starts with a repository that ann can read, searchable at c1 with the files a and b.
func newStory() *story {
	s := &story{}
	s.write(write{Kind: writePut, Change: change{Public: new(false), Readers: &[]string{"user:ann", "team:ns/t"}}})
	s.push("c1", "", file("a", "word a1"), file("b", "word b1")).Ack.Searchable = true
	return s
}

func file(path, content string) contract.File { return contract.File{Path: path, Content: content} }

func (s *story) call() call {
	s.now += 10 * time.Millisecond
	return call{window: window{s.now - 5*time.Millisecond, s.now}}
}

func (s *story) write(w write) *write {
	w.call, w.Repo = s.call(), 1
	if w.Name == "" {
		w.Name = repoName
	}
	if w.Kind == writePut || w.Kind == writePatch || w.Kind == writeTeam {
		w.Receipt = &contract.Receipt{ETag: s.now.String()}
	}
	s.events = append(s.events, event{Write: &w})
	return &w
}

func (s *story) revoke() *write {
	return s.write(write{Kind: writePatch, Change: change{Readers: &[]string{}}})
}

func (s *story) push(commit, base string, files ...contract.File) *write {
	return s.write(write{Kind: writePush, Push: &contract.Push{Repo: repoName, Commit: commit, Base: &base}, Files: files,
		Ack: &contract.Ack{Repo: repoName, Commit: commit}})
}

// pushC2 rewrites both files.
func (s *story) pushC2() *write {
	return s.push("c2", "c1", file("a", "word a2"), file("b", "word b2"))
}

func (w *write) unanswered() { w.Ack, w.Receipt, w.Failure = nil, nil, "timeout" }

func (w *write) abandoned() {
	w.unanswered()
	w.Gone = true
}

func (w *write) refused(status int, code string) {
	w.Ack, w.Receipt, w.Refusal = nil, nil, &contract.Refusal{Status: status, Code: code, Hint: "hint"}
}

// hit is the result for a content "word PATH+N", which is at PATH in commit cN unless another is given.
func hit(tag string, commit ...string) contract.Result {
	return contract.Result{
		Blob:      contract.BlobID("word " + tag),
		Locations: []contract.Location{{Repo: repoName, Commit: append(commit, "c"+tag[1:])[0], Path: tag[:1]}},
		Lines:     []contract.Line{{Number: 1, Text: "word " + tag, Ranges: [][2]int{{0, 4}}}},
	}
}

func (s *story) page(snapshot string, results ...contract.Result) page {
	answer := &contract.Page{Results: results, Commits: map[string]string{}}
	answer.Snapshot, answer.Shards.Total = snapshot, 1000
	for _, result := range results {
		answer.Commits[repoName] = result.Locations[0].Commit
	}
	return page{call: s.call(), Answer: answer}
}

// walk records a search for "word".
func (s *story) walk(user string, limit int, pages ...page) {
	query := oracle.Query{Root: oracle.Term(oracle.OpText, "word")}
	s.events = append(s.events, event{Search: &search{User: user, Query: query, Request: contract.Search{Limit: limit}, Pages: pages}})
}

// finds records a one-page answer at a new snapshot, and returns it for changes.
func (s *story) finds(user string, results ...contract.Result) *contract.Page {
	p := s.page(s.now.String(), results...)
	s.walk(user, 0, p)
	return p.Answer
}

// cursorEnds records a search whose second page gets 410 at once.
func (s *story) cursorEnds(message string) {
	first := s.page("s", hit("a1"))
	partial(first.Answer, contract.ReasonLimit)
	refused := page{call: s.call()}
	refused.Refusal = &contract.Refusal{Status: http.StatusGone, Code: "snapshot_expired", Message: message, Hint: "hint"}
	s.walk("ann", 1, first, refused)
}

func (s *story) tooBroad(root oracle.Node) {
	refused := page{call: s.call()}
	refused.Refusal = &contract.Refusal{Status: http.StatusUnprocessableEntity, Code: "too_broad", Hint: "hint"}
	s.events = append(s.events, event{Search: &search{User: "ann", Query: oracle.Query{Root: root}, Pages: []page{refused}}})
}

func (s *story) read(r read) *read {
	r.call, r.User, r.Name = s.call(), cmp.Or(r.User, "ann"), cmp.Or(r.Name, repoName)
	s.events = append(s.events, event{Read: &r})
	return &r
}

func (s *story) state(acknowledged, indexed string) {
	s.read(read{Repo: &contract.Repo{Name: repoName, Acknowledged: acknowledged, Indexed: indexed}})
}

func partial(answer *contract.Page, reason string) *contract.Page {
	answer.Partial, answer.Reasons = true, append(answer.Reasons, reason)
	if reason == contract.ReasonLimit {
		answer.Cursor = "cursor"
	}
	return answer
}

func missing(answer *contract.Page, shards int) {
	partial(answer, contract.ReasonMissing).Shards.Missing = shards
}

func lagging(answer *contract.Page, seconds float64) {
	answer.Lag = contract.Lag{Repos: 1, MaxSeconds: seconds, Behind: []contract.Behind{{Repo: repoName, Seconds: seconds}}}
}

func (s *story) save(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "record")
	record, err := newRecorder(path, &header{Version: recordVersion, Namespace: "ns", SnapshotAge: time.Minute, MayLoseData: s.mayLoseData, TellsOfLosses: true, Spread: s.spread})
	require.NoError(t, err)
	for _, e := range s.events {
		record.add(e)
	}
	record.add(event{Footer: &footer{window{s.now, s.now}, s.unsettled}})
	require.NoError(t, record.close())
	return path
}

func (s *story) requireBroken(t *testing.T, rules ...Rule) {
	report, err := Check(s.save(t))
	require.NoError(t, err)
	require.ElementsMatch(t, rules, slices.Collect(maps.Keys(report.Broken)), "%s", report)
}
