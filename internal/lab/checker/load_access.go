package checker

import (
	"fmt"
	"sync"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/lab/checker/oracle"
)

// etags holds the versions that a client's writes were answered with, oldest first.
type etags []string

func (e *etags) add(w *write) {
	if w.Receipt != nil {
		*e = append(*e, w.Receipt.ETag)
	}
}

// any returns no condition, the newest version, or one of the two before it.
func (e etags) any(c client) string {
	if len(e) == 0 || c.OneIn(2) {
		return ""
	}
	return e[max(0, len(e)-oracle.Pick(c.Generator, 1, 1, 1, 2, 3))]
}

// closed shuts everybody out.
func closed() change { return change{Public: new(false), Readers: new([]string{})} }

// openUp is a user who removes a secret and at once makes the repository readable, while its new
// reader watches, and holds a cursor and a snapshot from before. The secret is on the default branch or on a ref.
func (w *repoWriter) openUp(branch *repoWriter) {
	w.settle(write{Kind: writePatch, Change: closed()})
	if w.frozen {
		return
	}
	reader := oracle.Pick(w.Generator, w.users...)
	grant := oracle.Pick(w.Generator, change{Public: new(true)}, change{Readers: &[]string{"user:" + reader}})
	before := w.markers(reader)
	before.Request.Limit = 1
	before = w.open(w.anyGateway(), before)

	replacement := branch.newPush(true)
	replacement.Wait = false
	branch.deliver(replacement)
	var granting sync.WaitGroup
	watcher, name := w.fork(), branch.name
	granting.Go(func() { w.settle(write{Kind: writePatch, Change: grant}) })
	for range 3 {
		scope := oracle.Query{Root: oracle.Only(name)}
		watcher.search(watcher.anyGateway(), search{User: reader, Query: scope}, 1)
		watcher.read(watcher.anyGateway(), watcher.anyRead(reader, name, ""))
	}
	granting.Wait()

	w.resume(before, mostPages)
	if first := before.Pages[0].Answer; first != nil {
		w.read(w.anyGateway(), w.anyRead(reader, name, first.Snapshot))
	}
}

// shutOut is openUp's opposite: a reader holds a cursor and a snapshot, and uses both after losing access.
func (w *repoWriter) shutOut(branch *repoWriter) {
	reader := oracle.Pick(w.Generator, w.users...)
	w.settle(write{Kind: writePatch, Change: change{Readers: &[]string{"user:" + reader}}})
	if w.frozen {
		return
	}
	before := search{User: reader, Query: oracle.Query{Root: oracle.Only(branch.name)}, Request: contract.Search{Limit: 1}}
	before = w.open(w.anyGateway(), before)
	if first := before.Pages[0].Answer; first != nil {
		again := w.anyRead(reader, branch.name, first.Snapshot)
		w.read(w.anyGateway(), again)
		w.settle(write{Kind: writePatch, Change: closed()})
		w.read(w.anyGateway(), again)
	}
	w.resume(before, mostPages)
}

// leaveAndReturn is a reader who loses a repository for one request of a search and of an export, and then has it back.
// Another export begins while they are out.
func (w *repoWriter) leaveAndReturn() {
	reader := oracle.Pick(w.Generator, w.users...)
	grant := write{Kind: writePatch, Change: change{Readers: &[]string{"user:" + reader}}}
	w.settle(grant)
	if w.frozen {
		return
	}
	paged := w.markers(reader)
	paged.Request.Limit = 1
	walks := []search{w.open(w.anyGateway(), paged), w.openExport(reader)}
	w.settle(write{Kind: writePatch, Change: closed()})
	for i := range walks {
		walks[i] = w.turn(walks[i], 2)
	}
	walks = append(walks, w.openExport(reader))
	if !w.frozen {
		w.settle(grant)
	}
	for _, walk := range walks {
		w.resume(walk, mostPages)
	}
}

// openExport begins one that covers the writer's repository or ref, and that ends at once. The caller must resume it.
func (w *repoWriter) openExport(user string) search {
	scope := oracle.Pick(w.Generator, oracle.Only(w.name), w.amongRefs(w.everything()))
	return w.open(w.anyGateway(), search{User: user, Query: oracle.Query{Root: scope}, Export: true, Request: contract.Search{TimeoutMS: 1}})
}

// fork returns a client for another goroutine.
func (c client) fork() client { return client{c.Load, oracle.NewGenerator(c.Uint64(), 0)} }

// changeMind abandons a write, and makes another that the first would undo by landing late.
func (w *repoWriter) changeMind() {
	switch choice := w.IntN(5); {
	case choice == 0:
		w.spare()
	// A push without its base could rightly land on an earlier one that is still unanswered.
	case choice == 1 && len(w.trees) == 1 && w.head != "":
		w.pushAgain()
	case choice == 2 && len(w.trees) == 1 && w.head != "":
		w.stay()
	default:
		grant := w.newSettings()
		grant.Public = new(true)
		w.walkAway(write{Kind: oracle.Pick(w.Generator, writePut, writePatch), Change: grant})
		if !w.frozen {
			w.settle(write{Kind: writePatch, Change: closed()})
		}
	}
	// Some rest lets it land, if it is going to.
	if w.rest() {
		w.askForHead()
	}
}

// walkAway abandons a write that isn't a push.
func (w *repoWriter) walkAway(request write) {
	attempt := w.abandon(w.addressed(request))
	w.etags.add(attempt)
	if attempt.stray() {
		w.freeze()
	}
}

// spare abandons a deletion, and goes on with the repository if a patch or a repeated push still finds it.
func (w *repoWriter) spare() {
	w.walkAway(write{Kind: writeDelete})
	finds := func() bool { return w.settle(write{Kind: writePatch, Change: change{Stars: new(1)}}).ok() }
	if w.head != "" && w.OneIn(2) {
		finds = w.repeatHead
	}
	if w.frozen || !finds() {
		w.frozen, w.steps = true, 0
	}
}

// repeatHead pushes the last acknowledged commit again, and reports whether that was acknowledged.
func (w *repoWriter) repeatHead() bool {
	push := &contract.Push{Repo: w.name, Commit: w.head, Base: new(w.head)}
	return w.attempt(w.addressed(write{Kind: writePush, Push: push})).ok()
}

// stay abandons a rename, and pushes to the old name. If that fails, it finishes the rename.
func (w *repoWriter) stay() {
	name := w.newRepoName()
	w.walkAway(write{Kind: writePatch, Change: change{Name: &name}})
	if w.frozen || !w.repeatHead() {
		w.rename(name)
	}
}

// neverMind abandons the write that would create a repository, and deletes it.
func (w *repoWriter) neverMind() {
	w.setName(w.newRepoName())
	w.walkAway(write{Kind: writePut, Change: change{Public: new(true), Readers: new([]string{})}})
	w.retire()
	if w.rest() {
		w.lookAt(w.name)
	}
}

// pushAgain abandons a full push that names no base, and then pushes something else or opens the repository.
func (w *repoWriter) pushAgain() {
	request := w.newPush(true)
	request.Files, request.Baseless, request.Wait = withContents(request.Files), true, false
	attempt := w.abandon(request)
	switch {
	case attempt.ok():
		w.moveTo(request.Push.Commit)
	case attempt.stray():
		w.haunted, w.steps = true, 0
	case w.OneIn(2):
		w.repository().settle(write{Kind: writePatch, Change: change{Public: new(true)}})
		w.askForHead()
	default:
		w.push()
	}
}

// keepTeams changes a team's members. After a stray write it moves on to a new team.
func (c client) keepTeams(slot int) {
	var versions etags
	for step := 1; c.rest(); step++ {
		c.mu.Lock()
		team := c.teams[slot]
		c.mu.Unlock()
		c.read(c.anyGateway(), read{User: admin, Name: team, OfTeam: true})
		stray := false
		if c.mayAbandon() && c.OneIn(5) {
			stray = c.abandon(write{Kind: writeTeam, Name: team, Members: c.users}).stray()
		}
		if !stray {
			var last *write
			last, stray = c.insist(write{Kind: writeTeam, Name: team, Members: c.someOf("", c.users), IfMatch: versions.any(c)})
			versions.add(last)
		}
		if stray || step%longestLife == 0 {
			versions = nil
			c.mu.Lock()
			c.teams[slot] = c.newName()
			c.mu.Unlock()
		}
		c.search(c.anyGateway(), c.markers(c.anyCaller()), 1)
	}
}

// keepTokens signs users in and out. Each lasts until a revocation is stray.
func (c client) keepTokens() {
	for c.running.Err() == nil {
		user := fmt.Sprintf("%s-visitor%d", c.header.Namespace, c.serial.Add(1))
		for range longestLife {
			if !c.visit(user) {
				break
			}
		}
	}
}

// visit makes a token and revokes it, and reports whether the user can do so again.
func (c client) visit(user string) bool {
	revocation := write{Kind: writeRevoke, Name: user}
	if !c.rest() || c.mayAbandon() && c.OneIn(2) && c.abandon(revocation).stray() {
		return false
	}
	made, _ := c.insist(write{Kind: writeToken, Name: user, Token: int(c.serial.Add(1))})
	if !made.ok() {
		return false
	}
	// Only a token that works gets 404.
	use := read{User: user, Name: c.owners()[0] + "/absent", Token: made.Token}
	c.rest()
	c.readWith(made.secret, c.anyGateway(), use)
	_, stray := c.insist(revocation)
	c.readWith(made.secret, c.anyGateway(), use)
	return !stray
}
