package checker

import (
	"net/http"
	"testing"
	"time"

	"github.com/spur-search/spur/internal/lab/checker/contract"
)

// tale is a story, and the rules that it breaks.
type tale struct {
	broken []Rule
	tell   func(*story)
}

func allowed(tell func(*story)) tale { return tale{nil, tell} }

func breaks(rule Rule, tell func(*story)) tale { return tale{[]Rule{rule}, tell} }

func judgeAll(t *testing.T, tales map[string]tale) {
	for name, c := range tales {
		t.Run(name, func(t *testing.T) {
			s := newStory()
			c.tell(s)
			s.requireBroken(t, c.broken...)
		})
	}
}

func (s *story) publish() *write {
	return s.write(write{Kind: writePatch, Change: change{Public: new(true)}})
}

func (s *story) unpublish() *write {
	return s.write(write{Kind: writePatch, Change: change{Public: new(false)}})
}

func (s *story) joinTeam(members ...string) *write {
	return s.write(write{Kind: writeTeam, Name: "ns/t", Members: members})
}

func (s *story) findsC1(user string) *contract.Page { return s.finds(user, hit("a1"), hit("b1")) }

func (r *read) refused(status int, code string) {
	r.Refusal = &contract.Refusal{Status: status, Code: code, Hint: "hint"}
}

func TestASnapshotShowsWhatWasReadableThenAndNow(t *testing.T) {
	afterGrant := func(s *story, r read) *read {
		r.User, r.Snapshot = "bob", s.finds("bob").Snapshot
		s.publish()
		return s.read(r)
	}
	judgeAll(t, map[string]tale{
		"a file": breaks(RuleSnapshot, func(s *story) { afterGrant(s, read{Path: "a", Text: []byte("word a1")}) }),
		"a state": breaks(RuleSnapshot, func(s *story) {
			afterGrant(s, read{Repo: &contract.Repo{Name: repoName, Public: true, Acknowledged: "c1"}})
		}),
		"a folder":  breaks(RuleSnapshot, func(s *story) { afterGrant(s, read{Folder: true, Tree: &contract.Tree{}}) }),
		"not found": allowed(func(s *story) { afterGrant(s, read{Path: "a"}).refused(http.StatusNotFound, "not_found") }),
		"a later page": {[]Rule{RuleSnapshot, RuleForm}, func(s *story) {
			first := s.page("s") // which isn't full
			partial(first.Answer, contract.ReasonLimit)
			s.joinTeam("bob")
			s.walk("bob", 2, first, s.page("s", hit("a1"), hit("b1")))
		}},
		"a grant during the first page": allowed(func(s *story) {
			grant := s.publish()
			snapshot := s.finds("bob").Snapshot
			grant.End = s.now
			s.read(read{User: "bob", Snapshot: snapshot, Path: "a", Text: []byte("word a1")})
		}),
		"a reader then and now who is refused": breaks(RuleComplete, func(s *story) {
			s.read(read{Snapshot: s.findsC1("ann").Snapshot, Path: "a"}).refused(http.StatusNotFound, "not_found")
		}),
	})
}

func TestASnapshotMayLackARepositoryThatOnlyAPushHasMade(t *testing.T) {
	// afterGrant makes the repository by a push. Then come meanwhile, bob's search, a grant, and bob's read at that search's snapshot.
	afterGrant := func(meanwhile func(*story), r read) func(*story) {
		return func(s *story) {
			*s = story{}
			s.push("c1", "", file("a", "word a1"), file("b", "word b1"))
			meanwhile(s)
			r.User, r.Snapshot = "bob", s.finds("bob").Snapshot
			s.publish()
			s.read(r)
		}
	}
	nothing := func(*story) {}
	state := func(indexed string) read {
		return read{Repo: &contract.Repo{Name: repoName, Public: true, Acknowledged: "c1", Indexed: indexed}}
	}
	folder := func(tree contract.Tree) read { return read{Folder: true, Tree: &tree} }
	empty := folder(contract.Tree{})
	entries := []contract.TreeEntry{{Name: "a", Blob: hit("a1").Blob}, {Name: "b", Blob: hit("b1").Blob}}
	judgeAll(t, map[string]tale{
		"an empty folder":        allowed(afterGrant(nothing, empty)),
		"a state with no commit": allowed(afterGrant(nothing, state(""))),

		"a file":                     breaks(RuleSnapshot, afterGrant(nothing, read{Path: "a", Text: []byte("word a1")})),
		"a state with its commit":    breaks(RuleSnapshot, afterGrant(nothing, state("c1"))),
		"a folder with its files":    breaks(RuleSnapshot, afterGrant(nothing, folder(contract.Tree{Commit: "c1", Entries: entries}))),
		"its files without a commit": breaks(RuleInCommit, afterGrant(nothing, folder(contract.Tree{Entries: entries}))),

		"empty after a search showed it":   breaks(RuleSnapshot, afterGrant(func(s *story) { s.findsC1(admin) }, empty)),
		"empty after a push that waited":   breaks(RuleSnapshot, afterGrant(func(s *story) { s.pushC2().Ack.Searchable = true }, empty)),
		"empty after a change of settings": breaks(RuleSnapshot, afterGrant(func(s *story) { s.revoke() }, empty)),
		"empty where another caller saw it": breaks(RuleSnapshot, func(s *story) {
			afterGrant(nothing, empty)(s)
			snapshot := s.events[len(s.events)-1].Read.Snapshot
			s.read(read{User: admin, Snapshot: snapshot, Folder: true, Tree: &contract.Tree{Commit: "c1", Entries: entries}})
		}),
		"named where another caller saw it": {[]Rule{RuleSnapshot, RuleForm}, func(s *story) {
			*s = story{}
			s.push("c1", "", file("a", "word a1"), file("b", "word b1"))
			first := s.page("s") // which isn't full
			partial(first.Answer, contract.ReasonLimit)
			s.publish()
			second := s.page("s")
			second.Answer.Commits[repoName] = ""
			s.walk("bob", 2, first, second)
			s.read(read{User: admin, Snapshot: "s", Folder: true, Tree: &contract.Tree{Commit: "c1", Entries: entries}})
		}},
	})
}

func TestNewReadersNeverSeeAReplacedCommit(t *testing.T) {
	opened := func(s *story) {
		s.pushC2()
		s.publish().Receipt.Pending = true
	}
	notIndexed := func(lag float64) read {
		return read{User: "bob", Repo: &contract.Repo{Name: repoName, Public: true, Acknowledged: "c2", LagSeconds: lag}}
	}
	judgeAll(t, map[string]tale{
		"in a search": breaks(RuleReplaced, func(s *story) { opened(s); lagging(s.findsC1("bob"), 1) }),
		"in a file":   breaks(RuleReplaced, func(s *story) { opened(s); s.read(read{User: "bob", Path: "a", Text: []byte("word a1")}) }),
		"before the grant is answered": breaks(RuleReplaced, func(s *story) {
			s.pushC2()
			grant := s.publish()
			s.findsC1("bob")
			grant.End = s.now
		}),
		"a reader who was out for a moment": breaks(RuleReplaced, func(s *story) { s.pushC2(); s.revoke(); s.publish().unanswered(); s.findsC1("ann") }),

		"held back and lagging": allowed(func(s *story) { opened(s); lagging(s.finds("bob"), 1); s.read(notIndexed(1)) }),
		"held back in silence":  breaks(RuleLag, func(s *story) { opened(s); s.findsC1("ann"); s.sameSnapshot(s.finds("bob")) }),
		"held back in silence, before the grant is answered": breaks(RuleLag, func(s *story) {
			s.pushC2()
			grant := s.publish()
			s.finds("bob").Commits[repoName] = ""
			grant.End = s.now
		}),
		"only a part is held back": breaks(RuleComplete, func(s *story) {
			s.pushC2()
			grant := s.publish()
			s.push("c3", "c2", file("a", "word a3"))
			grant.End, grant.Receipt.Pending = s.now, true
			s.finds("bob", hit("a2"))
		}),
		"held back with no lag_seconds": breaks(RuleLag, func(s *story) { opened(s); s.read(notIndexed(0)) }),
		"held back after the push shows": breaks(RuleMonotonic, func(s *story) {
			opened(s)
			s.finds("ann", hit("a2"), hit("b2"))
			s.read(notIndexed(1))
		}),
		"held back after an answer that isn't pending": breaks(RuleMonotonic, func(s *story) { s.pushC2(); s.publish(); s.read(notIndexed(1)) }),
		"an old reader is held back": breaks(RuleMonotonic, func(s *story) {
			opened(s)
			s.read(notIndexed(1)).User = "ann"
		}),

		"an old reader":          allowed(func(s *story) { opened(s); s.findsC1("ann") }),
		"a team's new member":    breaks(RuleReplaced, func(s *story) { s.pushC2(); s.joinTeam("bob").Receipt.Pending = true; s.findsC1("bob") }),
		"a new member who waits": allowed(func(s *story) { s.pushC2(); s.joinTeam("bob").Receipt.Pending = true; lagging(s.finds("bob"), 1) }),
		"a new member who waits, after an answer that isn't pending": breaks(RuleMonotonic, func(s *story) {
			s.pushC2()
			s.write(write{Kind: writePatch, Change: change{Readers: &[]string{"team:ns/t", "user:cy"}}}).Receipt.Pending = true
			s.joinTeam("bob")
			s.read(read{User: "bob", Repo: &contract.Repo{Name: repoName, Acknowledged: "c2", LagSeconds: 1}})
		}),
		"a push after the grant": allowed(func(s *story) { s.publish(); s.pushC2(); s.findsC1("bob") }),
	})
}

// sameSnapshot moves an answer to the snapshot of the search before it.
func (s *story) sameSnapshot(answer *contract.Page) {
	answer.Snapshot = s.events[len(s.events)-2].Search.Pages[0].Answer.Snapshot
}

func TestAnAbandonedWriteNeverLandsOnALaterOne(t *testing.T) {
	stars := write{Kind: writePatch, Change: change{Stars: new(1)}}
	useToken := func(s *story) *read { return s.read(read{Token: 1}) }
	makeToken, revokeTokens := write{Kind: writeToken, Name: "ann", Token: 1}, write{Kind: writeRevoke, Name: "ann"}
	judgeAll(t, map[string]tale{
		"settings": breaks(RuleAccess, func(s *story) { s.publish().abandoned(); s.unpublish(); s.findsC1("bob") }),
		"a team":   breaks(RuleAccess, func(s *story) { s.joinTeam("bob").abandoned(); s.joinTeam(); s.findsC1("bob") }),
		"a deletion": breaks(RuleComplete, func(s *story) {
			s.write(write{Kind: writeDelete}).abandoned()
			s.write(stars)
			s.finds("ann")
		}),
		"a revocation of tokens": breaks(RuleToken, func(s *story) {
			s.write(revokeTokens).abandoned()
			s.write(makeToken)
			useToken(s).refused(http.StatusUnauthorized, "unauthenticated")
		}),
		"a push": breaks(RuleDurable, func(s *story) {
			s.push("late", "c1").abandoned()
			s.pushC2()
			s.state("late", "c1")
		}),
		"a deletion, after a repeat": breaks(RuleComplete, func(s *story) {
			s.write(write{Kind: writeDelete}).abandoned()
			s.push("c1", "c1")
			s.finds("ann")
		}),
		"a push, after a grant": breaks(RuleDurable, func(s *story) {
			s.pushC2().abandoned()
			s.write(write{Kind: writePatch, Change: change{Readers: &[]string{"user:ann", "user:bob"}}})
			s.state("c1", "c1")
			s.state("c2", "c1")
		}),
		"another setting, seen by its version": breaks(RuleVersion, func(s *story) {
			s.publish().abandoned()
			s.write(stars)
			s.read(read{User: admin, Repo: &contract.Repo{Name: repoName, Public: true, Acknowledged: "c1", Indexed: "c1", ETag: "later"}})
		}),
		"a revoked token": breaks(RuleToken, func(s *story) {
			s.write(makeToken)
			s.write(revokeTokens)
			useToken(s).refused(http.StatusNotFound, "not_found")
		}),

		"a close that the network may have hidden": allowed(func(s *story) { s.publish().unanswered(); s.unpublish(); s.findsC1("bob") }),
		"a write that began before the close": allowed(func(s *story) {
			grant := s.publish()
			s.unpublish()
			grant.End = s.now
			grant.abandoned()
			s.findsC1("bob")
		}),
		"no later write": allowed(func(s *story) { s.publish().abandoned(); s.finds("bob"); s.now += time.Minute; s.findsC1("bob") }),
	})
}

func TestVersions(t *testing.T) {
	judgeAll(t, map[string]tale{
		"the current one": allowed(func(s *story) { etag := s.publish().Receipt.ETag; s.unpublish().IfMatch = etag }),
		"an old one lands": breaks(RuleVersion, func(s *story) {
			etag := s.joinTeam("bob").Receipt.ETag
			s.joinTeam()
			s.joinTeam("bob").IfMatch = etag
		}),
		"the current one is refused": breaks(RuleVersion, func(s *story) {
			etag := s.publish().Receipt.ETag
			next := s.unpublish()
			next.IfMatch = etag
			next.refused(http.StatusPreconditionFailed, "changed")
		}),
		"refused after a write with no answer": allowed(func(s *story) {
			etag := s.publish().Receipt.ETag
			s.unpublish().abandoned()
			next := s.unpublish()
			next.IfMatch = etag
			next.refused(http.StatusPreconditionFailed, "changed")
		}),
		"a refused write landed": breaks(RuleAccess, func(s *story) {
			grant := s.publish()
			grant.IfMatch = "old"
			grant.refused(http.StatusPreconditionFailed, "changed")
			s.findsC1("bob")
		}),
		"none":                  breaks(RuleVersion, func(s *story) { s.publish().Receipt.ETag = "" }),
		"one for two settings":  breaks(RuleVersion, func(s *story) { first := s.publish(); s.unpublish().Receipt = first.Receipt }),
		"an old one comes back": breaks(RuleVersion, func(s *story) { first := s.publish(); s.unpublish(); s.publish().Receipt = first.Receipt }),
	})
}

func TestDamagedExcusesOnlyWhatItLists(t *testing.T) {
	damaged := func(answer *contract.Page, names ...string) { partial(answer, contract.ReasonDamaged).Damaged = names }
	afterLoss := func(tell func(*story)) func(*story) {
		return func(s *story) {
			s.mayLoseData = true
			tell(s)
		}
	}
	judgeAll(t, map[string]tale{
		"a good copy exists":  breaks(RuleDamaged, func(s *story) { damaged(s.finds("ann"), repoName) }),
		"withheld and named":  allowed(afterLoss(func(s *story) { damaged(s.finds("ann"), repoName) })),
		"another is named":    breaks(RuleComplete, afterLoss(func(s *story) { damaged(s.finds("ann"), "other/r") })),
		"none is named":       breaks(RuleForm, afterLoss(func(s *story) { damaged(s.findsC1("ann")) })),
		"half withheld":       breaks(RuleDamaged, afterLoss(func(s *story) { damaged(s.finds("ann", hit("a1")), repoName) })),
		"named to a stranger": breaks(RuleAccess, afterLoss(func(s *story) { damaged(s.finds("bob"), repoName) })),
	})
}

func TestAnEmbargoGoesByWhoCouldReadWhenItBegan(t *testing.T) {
	// At first cy reads through the team, and bob doesn't. They then change places.
	regrouped := func(s *story) {
		s.joinTeam("cy")
		s.pushC2()
		s.write(write{Kind: writePatch, Change: change{Readers: &[]string{"user:bob", "user:cy"}}}).Receipt.Pending = true
		s.joinTeam("bob")
	}
	judgeAll(t, map[string]tale{
		"the one who joined waits":   allowed(func(s *story) { regrouped(s); lagging(s.finds("bob"), 1) }),
		"the one who left reads on":  allowed(func(s *story) { regrouped(s); s.findsC1("cy") }),
		"the one who joined sees it": breaks(RuleReplaced, func(s *story) { regrouped(s); s.findsC1("bob") }),
		"the one who left waits":     breaks(RuleComplete, func(s *story) { regrouped(s); s.finds("cy") }),
	})
}

func TestLagIsDueWhileADeletionIsUnderWay(t *testing.T) {
	during := func(s *story) *contract.Page {
		s.pushC2()
		s.now += 11 * time.Second
		deletion := s.write(write{Kind: writeDelete})
		answer := s.findsC1("ann")
		deletion.End = s.now
		return answer
	}
	judgeAll(t, map[string]tale{
		"reported": allowed(func(s *story) { lagging(during(s), 11) }),
		"silent":   breaks(RuleLag, func(s *story) { during(s) }),
	})
}

// The first push may have been published unseen, and then only the second lags.
func TestLagOfAHeldBackRepositoryMayBeThatOfALaterPush(t *testing.T) {
	heldBack := func(s *story) *contract.Page {
		s.events[1].Write.Ack.Searchable = false
		s.now += 5 * time.Second
		s.pushC2()
		s.write(write{Kind: writePatch, Change: change{Readers: &[]string{"user:bob"}}}).Receipt.Pending = true
		s.now += 11 * time.Second
		return s.finds("bob")
	}
	judgeAll(t, map[string]tale{
		"the second push's age": allowed(func(s *story) { lagging(heldBack(s), 11) }),
		"less than that":        breaks(RuleLagExact, func(s *story) { lagging(heldBack(s), 3) }),
		"silent":                breaks(RuleLag, func(s *story) { heldBack(s) }),
	})
}
