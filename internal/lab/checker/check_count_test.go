package checker

import (
	"testing"
	"time"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/lab/checker/oracle"
)

// counts records an exact count of "word", and returns it for changes.
func (s *story) counts(user string, files int) *contract.Count {
	count := &contract.Count{Files: files, Exact: true}
	count.Snapshot, count.Shards.Total = s.now.String(), 1000
	if files > 0 {
		count.Groups = []contract.Group{{Name: repoName, Files: files}}
	}
	query := oracle.Query{Root: oracle.Term(oracle.OpText, "word")}
	s.events = append(s.events, event{Search: &search{User: user, Query: query, Count: true, Pages: []page{{call: s.call(), Count: count}}}})
	return count
}

func estimate(count *contract.Count) { count.Exact, count.High = false, new(2*count.Files) }

func TestCountsAreJudged(t *testing.T) {
	for name, c := range map[string]struct {
		rules []Rule
		tell  func(*story)
	}{
		"right": {nil, func(s *story) { s.counts("ann", 2); s.counts("bob", 0) }},
		"short, for a shard": {nil, func(s *story) {
			count := s.counts("ann", 1)
			count.Exact, count.Partial, count.Reasons, count.Shards.Missing = false, true, []string{contract.ReasonMissing}, 1
		}},
		"long, though a shard is missing": {[]Rule{RuleCount}, func(s *story) {
			count := s.counts("ann", 3)
			count.Exact, count.Partial, count.Reasons, count.Shards.Missing = false, true, []string{contract.ReasonMissing}, 1
		}},
		"exact without a shard": {[]Rule{RuleCount}, func(s *story) {
			count := s.counts("ann", 1)
			count.Partial, count.Reasons, count.Shards.Missing = true, []string{contract.ReasonMissing}, 1
		}},
		"shorter than a shard explains": {[]Rule{RuleCount}, func(s *story) {
			count := s.counts("ann", 0)
			count.Exact, count.Partial, count.Reasons, count.Shards.Missing = false, true, []string{contract.ReasonMissing}, 1
		}},
		"the number of another commit than it names": {[]Rule{RuleCount}, func(s *story) {
			s.push("c2", "c1", file("c", "word c"))
			s.counts("ann", 3).Groups[0].Commit = "c1"
		}},
		"an uncounted shard": {[]Rule{RuleForm, RuleCount}, func(s *story) {
			count := s.counts("ann", 1)
			count.Exact, count.Partial, count.Reasons = false, true, []string{contract.ReasonMissing}
		}},
		"unreported lag": {[]Rule{RuleLag}, func(s *story) {
			s.pushC2()
			s.now += time.Minute
			snapshot := s.counts("ann", 2).Snapshot
			s.read(read{Snapshot: snapshot, Repo: &contract.Repo{Name: repoName, Acknowledged: "c2", Indexed: "c1"}})
		}},
		"an estimate":           {nil, func(s *story) { estimate(s.counts("ann", 7)) }},
		"short":                 {[]Rule{RuleCount}, func(s *story) { s.counts("ann", 1) }},
		"long":                  {[]Rule{RuleCount}, func(s *story) { s.counts("ann", 3) }},
		"a repository left out": {[]Rule{RuleCount}, func(s *story) { s.counts("ann", 0) }},
		"a leak in the total":   {[]Rule{RuleCount}, func(s *story) { s.counts("bob", 0).Files = 2 }},
		"a leak in an estimate": {[]Rule{RuleAccess}, func(s *story) { estimate(s.counts("bob", 2)) }},
		"between two commits": {[]Rule{RuleCount}, func(s *story) {
			s.push("c2", "c1", file("c", "word c"), file("d", "word d"))
			s.counts("ann", 3)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory()
			c.tell(s)
			s.requireBroken(t, c.rules...)
		})
	}
}
