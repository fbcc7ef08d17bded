package checker

import (
	"net/http"
	"testing"
	"time"

	"github.com/spur-search/spur/internal/lab/checker/oracle"
)

const (
	devRef  = "refs/heads/dev"
	devName = repoName + ":" + devRef
)

func onDev(w *write) *write {
	w.Repo, w.Parent, w.Name = 2, 1, devName
	if w.Push != nil {
		w.Push.Repo, w.Ack.Repo = devName, devName
	}
	return w
}

// branchOff makes the branch dev, searchable at c7 with the file a.
func (s *story) branchOff() { onDev(s.push("c7", "", file("a", "word a7"))).Ack.Searchable = true }

// findsOnDev records an answer to "word ref:dev", which shows c7 under each of some names.
func (s *story) findsOnDev(user string, names ...string) *search {
	p := s.page(s.now.String())
	for _, name := range names {
		result := hit("a7")
		result.Locations[0].Repo, result.Locations[0].Ref = name, devRef
		p.Answer.Results, p.Answer.Commits[name] = append(p.Answer.Results, result), "c7"
	}
	s.walk(user, 0, p)
	recorded := s.events[len(s.events)-1].Search
	recorded.Query.Root = oracle.And(recorded.Query.Root, oracle.Term(oracle.OpRef, "dev"))
	return recorded
}

func TestARefHasItsOwnCommitsAndItsRepositorysSettings(t *testing.T) {
	tales := map[string]tale{
		"found":                  allowed(func(s *story) { s.findsOnDev("ann", devName) }),
		"not found without ref:": allowed(func(s *story) { s.findsC1("ann") }),
		"left out":               breaks(RuleComplete, func(s *story) { s.findsOnDev("ann") }),
		"shown to a stranger":    breaks(RuleAccess, func(s *story) { s.findsOnDev("bob", devName) }),
		"shown for another ref":  breaks(RuleMatch, func(s *story) { s.findsOnDev("ann", devName).Query.Root.Kids[1].Value = "Dev" }),
		"without its ref":        breaks(RuleForm, func(s *story) { s.findsOnDev("ann", devName).Pages[0].Answer.Results[0].Locations[0].Ref = "" }),
		"not found in another case": allowed(func(s *story) {
			s.read(read{Name: repoName + ":refs/heads/Dev"}).refused(http.StatusNotFound, "not_found")
		}),
		"shown after a revocation": breaks(RuleAccess, func(s *story) {
			s.revoke()
			s.findsOnDev("ann", devName)
		}),
		"shown after its deletion": breaks(RuleAccess, func(s *story) {
			onDev(s.write(write{Kind: writeDelete}))
			s.findsC1("ann")
			s.findsOnDev("ann", devName)
		}),
		"shown after its repository's deletion": breaks(RuleAccess, func(s *story) {
			s.write(write{Kind: writeDelete})
			s.findsOnDev("ann", devName)
		}),
		"renamed with its repository": allowed(func(s *story) {
			s.write(write{Kind: writePatch, Change: change{Name: new("ns/moved")}})
			s.findsOnDev("ann", "ns/moved:"+devRef)
		}),
		"left under the old name": breaks(RuleAccess, func(s *story) {
			s.write(write{Kind: writePatch, Change: change{Name: new("ns/moved")}})
			s.findsOnDev("ann", devName)
		}),
		"replaced before a grant": breaks(RuleReplaced, func(s *story) {
			onDev(s.push("c8", "c7", file("a", "word a8")))
			s.publish().Receipt.Pending = true
			s.findsOnDev("bob", devName)
		}),
		"lagging unreported": breaks(RuleLag, func(s *story) {
			onDev(s.push("c8", "c7", file("a", "word a8")))
			s.now += 20 * time.Second
			s.findsOnDev("ann", devName)
		}),
		"lagging where it isn't selected": allowed(func(s *story) {
			onDev(s.push("c8", "c7", file("a", "word a8")))
			s.now += 20 * time.Second
			s.findsC1("ann")
		}),
	}
	for name, c := range tales {
		tales[name] = tale{c.broken, func(s *story) {
			s.branchOff()
			c.tell(s)
		}}
	}
	judgeAll(t, tales)
}
