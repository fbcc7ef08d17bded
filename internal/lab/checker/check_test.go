package checker

import (
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/lab/checker/oracle"
)

func TestBrokenPromisesAreCaught(t *testing.T) {
	for name, c := range map[string]struct {
		rule Rule
		tell func(*story)
	}{
		"stale permission": {RuleAccess, func(s *story) { s.revoke(); s.finds("ann", hit("a1"), hit("b1")) }},
		"stale team": {RuleAccess, func(s *story) {
			s.write(write{Kind: writeTeam, Name: "ns/t", Members: []string{"bob"}})
			s.write(write{Kind: writeTeam, Name: "ns/t"})
			s.finds("bob", hit("a1"), hit("b1"))
		}},
		"stale name": {RuleAccess, func(s *story) {
			s.write(write{Kind: writePatch, Change: change{Name: new("ns/new")}})
			s.finds("ann", hit("a1"), hit("b1"))
		}},
		"deleted repository": {RuleAccess, func(s *story) { s.write(write{Kind: writeDelete}); s.finds(admin, hit("a1"), hit("b1")) }},
		"a cursor that carries rights": {RuleAccess, func(s *story) {
			first := s.page("s", hit("a1"))
			partial(first.Answer, contract.ReasonLimit)
			s.revoke()
			s.walk("ann", 1, first, s.page("s", hit("b1")))
		}},
		"a file read after a revocation": {RuleAccess, func(s *story) { s.revoke(); s.read(read{Path: "a", Text: []byte("word a1")}) }},
		"lag of an unreadable repository": {RuleAccess, func(s *story) {
			s.pushC2()
			s.now += 20 * time.Second
			lagging(s.finds("bob"), 20)
		}},
		"a grant that doesn't hold": {RuleComplete, func(s *story) {
			s.write(write{Kind: writePatch, Change: change{Public: new(true)}})
			s.finds(anonymous)
		}},

		"mixed commit":              {RuleOneCommit, func(s *story) { s.pushC2(); s.finds("ann", hit("a1"), hit("b2")) }},
		"mixed commit, under a lie": {RuleInCommit, func(s *story) { s.pushC2(); missing(s.finds("ann", hit("a1", "c2"), hit("b2")), 1) }},
		"leftover file": {RuleInCommit, func(s *story) {
			s.push("c2", "c1", contract.File{Path: "b", Delete: true})
			s.finds("ann", hit("a1", "c2"), hit("b1", "c2"))
		}},
		"an old file's text": {RuleInCommit, func(s *story) { s.pushC2().Ack.Searchable = true; s.read(read{Path: "a", Text: []byte("word a1")}) }},
		"a wrong line":       {RuleMatch, func(s *story) { s.finds("ann", hit("a1"), hit("b1")).Results[0].Lines[0].Text = "word zz" }},

		"silently dropped shard":      {RuleComplete, func(s *story) { s.finds("ann", hit("a1")) }},
		"all shards silently gone":    {RuleComplete, func(s *story) { s.finds("ann") }},
		"missing shards undercount":   {RuleComplete, func(s *story) { missing(s.finds("ann"), 1) }},
		"a reason for something else": {RuleComplete, func(s *story) { partial(s.finds("ann", hit("a1")), contract.ReasonOversized) }},
		"limit on a short page":       {RuleForm, func(s *story) { partial(s.finds("ann", hit("a1")), contract.ReasonLimit) }},
		"a cursor that repeats": {RuleCursor, func(s *story) {
			first := s.page("s", hit("a1"), hit("b1"))
			partial(first.Answer, contract.ReasonLimit)
			s.walk("ann", 2, first, s.page("s", hit("b1")))
		}},
		"a cursor that expires early": {RuleCursor, func(s *story) {
			s.mayLoseData = true
			s.cursorEnds("that snapshot is no longer kept")
		}},
		"a cursor ended by a loss that can't have been": {RuleCursor, func(s *story) { s.cursorEnds("a repository has lost data") }},
		"a cursor that forgets a gap": {RuleCursor, func(s *story) {
			first := s.page("s", hit("a1"))
			missing(partial(first.Answer, contract.ReasonLimit), 1)
			s.walk("ann", 1, first, s.page("s", hit("b1")))
		}},

		"lost push":                   {RuleDurable, func(s *story) { s.pushC2(); s.state("c1", "c1") }},
		"lost push, seen by the next": {RuleDurable, func(s *story) { s.pushC2(); s.push("c3", "c2").refused(http.StatusConflict, "base_mismatch") }},
		"two winners":                 {RuleDurable, func(s *story) { s.pushC2(); s.push("other", "c1") }},
		"a repeat that is refused":    {RuleDurable, func(s *story) { s.pushC2(); s.pushC2().refused(http.StatusConflict, "base_mismatch") }},
		"a refused push that landed": {RuleAtomic, func(s *story) {
			s.pushC2().refused(http.StatusUnprocessableEntity, "missing_blobs")
			s.finds("ann", hit("a2"), hit("b2"))
		}},
		"going back": {RuleMonotonic, func(s *story) { s.pushC2(); s.state("c2", "c2"); s.finds("ann", hit("a1"), hit("b1")) }},

		"unreported lag": {RuleLag, func(s *story) { s.pushC2(); s.now += 11 * time.Second; s.finds("ann", hit("a1"), hit("b1")) }},
		"unreported lag with no results": {RuleLag, func(s *story) {
			s.push("c2", "c1", file("a", "none"), file("b", "none")).Ack.Searchable = true
			s.push("c3", "c2", file("a", "word a3"))
			s.now += 11 * time.Second
			s.finds("ann")
		}},
		"understated lag": {RuleLagExact, func(s *story) { s.pushC2(); s.now += time.Minute; lagging(s.finds("ann", hit("a1"), hit("b1")), 12) }},
		"invented lag":    {RuleLagExact, func(s *story) { lagging(s.finds("ann", hit("a1"), hit("b1")), 12) }},

		"a small scope refused": {RuleForm, func(s *story) { s.tooBroad(oracle.Term(oracle.OpRepo, repoName)) }},

		"an internal error": {RuleForm, func(s *story) { s.pushC2().refused(http.StatusInternalServerError, "oops") }},
		"no recovery":       {RuleHeals, func(s *story) { s.unsettled = "shards are missing" }},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory()
			c.tell(s)
			s.requireBroken(t, c.rule)
		})
	}
}

func TestWhatTheContractAllowsPasses(t *testing.T) {
	for name, tell := range map[string]func(*story){
		"plain answers": func(s *story) { s.finds("ann", hit("a1"), hit("b1")); s.finds("bob"); s.state("c1", "c1") },
		"a revocation during the search": func(s *story) {
			revocation := s.revoke()
			s.finds("ann")
			s.finds("ann", hit("a1"), hit("b1"))
			revocation.End = s.now
		},
		"a revocation without an answer lands late": func(s *story) {
			s.revoke().unanswered()
			s.write(write{Kind: writePatch, Change: change{Readers: &[]string{"user:ann"}}})
			s.finds("ann", hit("a1"), hit("b1"))
			s.finds("ann")
		},
		"a push without an answer lands late": func(s *story) {
			s.pushC2().unanswered()
			s.now += time.Minute
			s.state("c1", "c1")
			s.push("other", "c1").refused(http.StatusConflict, "base_mismatch")
			s.finds("ann", hit("a2"), hit("b2"))
		},
		"a deletion confirmed by its retry": func(s *story) {
			s.write(write{Kind: writeDelete}).unanswered()
			s.write(write{Kind: writeDelete}).refused(http.StatusNotFound, "not_found")
			s.finds(admin)
		},
		"a broad query refused": func(s *story) { s.tooBroad(oracle.Term(oracle.OpText, "w")) },
		"counted gaps":          func(s *story) { missing(s.finds("ann", hit("a1")), 1); missing(s.finds("ann"), 2) },
		"a young push":          func(s *story) { s.pushC2(); s.now += 9 * time.Second; s.finds("ann", hit("a1"), hit("b1")) },
		"reported lag":          func(s *story) { s.pushC2(); s.now += time.Minute; lagging(s.finds("ann", hit("a1"), hit("b1")), 60) },
		"a cursor ended by a loss": func(s *story) {
			s.mayLoseData = true
			s.cursorEnds("a repository has lost data")
		},
		"a cursor at an older commit": func(s *story) {
			first := s.page("s", hit("a1"))
			partial(first.Answer, contract.ReasonLimit)
			s.pushC2().Ack.Searchable = true
			s.walk("ann", 1, first, s.page("s", hit("b1")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory()
			tell(s)
			s.requireBroken(t)
		})
	}
}

func TestReportTimesStallsAndWaits(t *testing.T) {
	s := newStory()
	acknowledged := s.pushC2().End
	for _, quiet := range []time.Duration{0, time.Second, 4 * time.Second} {
		s.now += quiet
		missing(s.finds("ann", hit("a1")), 1)
	}
	s.finds("ann", hit("a2"), hit("b2"))
	report, err := Check(s.save(t))
	require.NoError(t, err)
	require.InDelta(t, 4, report.LongestStall.Seconds, 0.1)
	require.InDelta(t, 5, report.LongestWait.Seconds, 0.1)
	require.True(t, report.LongestWait.From.Equal(time.Time{}.Add(acknowledged)))
	require.Equal(t, 3, report.Partial[contract.ReasonMissing].Count)
	require.Len(t, report.Partial[contract.ReasonMissing].Episodes, 2)
}

func TestADamagedRecordIsAnError(t *testing.T) {
	path := newStory().save(t)
	record, err := os.ReadFile(path)
	require.NoError(t, err)
	flipped := append([]byte{}, record...)
	flipped[len(flipped)/2] ^= 1
	for _, damaged := range [][]byte{nil, record[:len(record)-5], flipped} {
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		_, err := Check(path)
		require.Error(t, err)
	}
}

func TestAStoredRecordStillReads(t *testing.T) {
	for version, want := range map[string][]int{"v1": {169, 15}, "v2": {279, 18}, "v3": {274, 18}, "v4": {2397, 63}} {
		report, err := Check("testdata/record-" + version + ".jsonl.zst")
		require.NoError(t, err)
		if version == "v1" {
			// The cluster that it was taken from showed a replaced commit to someone who had just joined a team.
			require.Equal(t, map[Rule]int{RuleReplaced: 1}, report.Broken)
		} else {
			require.Empty(t, report.Broken)
		}
		require.Equal(t, want, []int{report.Checked["location"], report.Checked["push"]})
	}
}
