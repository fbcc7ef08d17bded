package checker

import (
	"slices"
	"sync"

	"github.com/spur-search/spur/internal/lab/checker/oracle"
)

const (
	// regroupings bounds the history of a repository whose pushes never lag.
	regroupings = 30
	// watchers search side by side during a deletion, since it is visible within milliseconds.
	watchers = 3
)

// keepRegrouping works on one repository at a time, and deletes it once it lags.
func (c client) keepRegrouping(slot int) {
	for c.running.Err() == nil {
		w, team := c.newRepoWriter(slot), c.newName()
		w.setName(c.newRepoName())
		w.settle(write{Kind: writePut, Change: change{Public: new(false), Readers: &[]string{"team:" + team}}})
		first := w.newPush(true)
		first.Wait = true
		w.deliver(first)
		branch := w
		if c.config.Refs && !w.frozen && c.OneIn(2) {
			branch = w.newRef(c.Ref())
			w.shareFate(branch)
		}
		for range regroupings {
			if w.frozen || !c.rest() || branch.isOverdue() {
				break
			}
			w.regroup(team, branch)
			w.shareFate(branch)
		}
		w.retireInView()
	}
}

// regroup replaces a commit, names two readers in place of a team, and then moves one of them
// out of that team and the other into it. Sometimes only the team changes. Only the first could ever read the replaced commit.
func (w *repoWriter) regroup(team string, branch *repoWriter) {
	order := w.Perm(len(w.users))
	leaver, joiner := w.users[order[0]], w.users[order[1]]
	setTeam := func(member string) {
		if _, stray := w.insist(write{Kind: writeTeam, Name: team, Members: []string{member}}); stray {
			w.freeze()
		}
	}
	setReaders := func(readers ...string) { w.settle(write{Kind: writePatch, Change: change{Readers: &readers}}) }
	steps := []func(){
		func() { setTeam(leaver) },
		func() { setReaders("team:" + team) },
		func() { branch.deliver(branch.newPush(true)) },
		func() { setReaders("user:"+leaver, "user:"+joiner) },
		func() { setTeam(joiner) },
	}
	if w.OneIn(3) {
		steps = slices.Delete(steps, 3, 4)
	}
	for _, step := range steps {
		if w.frozen {
			return
		}
		step()
	}
	for _, user := range []string{leaver, joiner} {
		w.search(w.anyGateway(), branch.everyFile(user), 1)
		w.read(w.anyGateway(), w.anyRead(user, branch.name, ""))
	}
}

func (w *repoWriter) everyFile(user string) search {
	return search{User: user, Query: oracle.Query{Root: oracle.Only(w.name)}}
}

// isOverdue reports whether searches must report the repository's lag.
func (w *repoWriter) isOverdue() bool {
	state := w.read(w.anyGateway(), read{User: admin, Name: w.name}).Repo
	return state != nil && state.LagSeconds > lagAfter.Seconds()
}

// retireInView deletes the repository while others search it.
func (w *repoWriter) retireInView() {
	var watching sync.WaitGroup
	retired, request := make(chan struct{}), w.everyFile(admin)
	for range watchers {
		watcher := w.fork()
		watching.Go(func() {
			for {
				select {
				case <-retired:
					return
				default:
					watcher.search(watcher.anyGateway(), request, 1)
				}
			}
		})
	}
	w.retire()
	close(retired)
	watching.Wait()
}
