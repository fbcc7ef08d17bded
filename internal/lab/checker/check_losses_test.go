package checker

import (
	"testing"
	"time"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/lab/checker/oracle"
)

func (s *story) readmit() {
	s.write(write{Kind: writePatch, Change: change{Readers: &[]string{"user:ann"}}})
}

// exportAcross records an export of "word ref:HEAD" in two requests, with something in between. It returns the last closing line for changes.
func (s *story) exportAcross(before []contract.Result, between func(), after ...contract.Result) *contract.Closing {
	request := func(results []contract.Result) page {
		export := &contract.Export{Closing: contract.Closing{Done: true, Files: len(results)}}
		export.Closing.Snapshot, export.Closing.Shards.Total = "s", 1000
		for _, result := range results {
			export.Files = append(export.Files, contract.Exported{Location: result.Locations[0], Blob: result.Blob, Lines: result.Lines})
		}
		return page{call: s.call(), Export: export}
	}
	first := request(before)
	first.Export.Closing.Partial, first.Export.Closing.Reasons, first.Export.Closing.Cursor = true, []string{contract.ReasonBudget}, "cursor"
	first.Export.Closing.Hint = "hint"
	between()
	last := request(after)
	query := oracle.Query{Root: oracle.And(oracle.Term(oracle.OpText, "word"), oracle.Term(oracle.OpRef, "HEAD"))}
	s.events = append(s.events, event{Search: &search{User: "ann", Query: query, Export: true, Pages: []page{first, last}}})
	return &last.Export.Closing
}

func sayLost(closing *contract.Closing) {
	closing.Partial, closing.Reasons = true, []string{contract.ReasonAccessLost}
}

func TestAWalkMustTellOfWhatItHasLost(t *testing.T) {
	half := []contract.Result{hit("a1")}
	leaveAndReturn := func(s *story) *contract.Page {
		first := s.page("s", hit("a1"))
		partial(first.Answer, contract.ReasonLimit)
		s.revoke()
		s.readmit()
		last := s.page("s")
		s.walk("ann", 1, first, last)
		return last.Answer
	}
	judgeAll(t, map[string]tale{
		"an export that says so":        allowed(func(s *story) { sayLost(s.exportAcross(half, func() { s.revoke() })) }),
		"an export across a removal":    breaks(RuleComplete, func(s *story) { s.exportAcross(half, func() { s.revoke() }) }),
		"an export across a deletion":   breaks(RuleComplete, func(s *story) { s.exportAcross(nil, func() { s.write(write{Kind: writeDelete}) }) }),
		"a search that says so":         allowed(func(s *story) { partial(leaveAndReturn(s), contract.ReasonAccessLost) }),
		"a search whose reader is back": breaks(RuleComplete, func(s *story) { leaveAndReturn(s) }),
		"a loss with no match": breaks(RuleForm, func(s *story) {
			s.push("c2", "c1", file("a", "other"), file("b", "other")).Ack.Searchable = true
			sayLost(s.exportAcross(nil, func() { s.revoke() }))
		}),
	})
}

func TestAnExportNamesJustTheRefsThatItHasSearched(t *testing.T) {
	whole := func(s *story) *contract.Closing { return s.exportAcross(nil, func() {}, hit("a1"), hit("b1")) }
	judgeAll(t, map[string]tale{
		"named":   allowed(func(s *story) { whole(s).Refs = []string{repoName} }),
		"unnamed": breaks(RuleSearched, func(s *story) { whole(s) }),
		"not selected": breaks(RuleSearched, func(s *story) {
			s.branchOff()
			whole(s).Refs = []string{repoName, devName}
		}),
		"opened after it began": breaks(RuleSnapshot, func(s *story) {
			s.revoke()
			s.exportAcross(nil, s.readmit).Refs = []string{repoName}
		}),
	})
}

func TestADefaultBranchLagsUnderItsIndexedName(t *testing.T) {
	findsNothingOnMain := func(s *story) *contract.Page {
		s.pushC2().Push.Branch = oracle.OtherBranch
		s.now += 20 * time.Second
		answer := s.finds("ann")
		s.events[len(s.events)-1].Search.Query.Root = oracle.And(oracle.Term(oracle.OpText, "absent"), oracle.Term(oracle.OpRef, oracle.DefaultBranch))
		s.read(read{Snapshot: answer.Snapshot, Repo: &contract.Repo{Name: repoName, Acknowledged: "c2", Indexed: "c1"}})
		return answer
	}
	judgeAll(t, map[string]tale{
		"reported":   allowed(func(s *story) { lagging(findsNothingOnMain(s), 20) }),
		"unreported": breaks(RuleLag, func(s *story) { findsNothingOnMain(s) }),
	})
}
