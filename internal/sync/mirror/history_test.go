package mirror

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/forge"
	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

func commitID(n int) string { return fmt.Sprintf("%040x", n) }

// hosted is a repository on the model's host.
type hosted struct {
	id       int
	path     string
	commits  []string
	isClosed bool
}

// model is a host, a server and a mirror's records, in memory. It drives matching and decide as a pass does, and judges each action.
type model struct {
	t     *testing.T
	rng   *rand.Rand
	story []string
	clock int
	// seen counts the kinds of action, so that the test can't pass by doing nothing.
	seen map[string]int

	host map[string]*hosted
	// ownerOf has each commit's repository. published has the commits that anyone could fetch at some time.
	ownerOf   map[string]*hosted
	published map[string]bool

	server, backup map[string]api.Repo
	epoch          int64
	// chosen has the ids or places of what the admin has opened while it was noted as closed. A choice ends with the notes.
	chosen map[string]bool

	from    *source
	records []*record
	// isCalm stops faults, and changes in the middle of a step.
	isCalm bool
}

func TestRandomHistoriesLeakNothingAndLoseNothing(t *testing.T) {
	seeds := uint64(200)
	if tier.Stress() {
		seeds = 5000
	}
	seen := map[string]int{}
	for seed := range seeds {
		w := &model{
			t: t, rng: rand.New(rand.NewPCG(seed, 0)), story: []string{fmt.Sprint("seed ", seed)}, seen: seen, epoch: 1,
			host: map[string]*hosted{}, ownerOf: map[string]*hosted{}, published: map[string]bool{},
			server: map[string]api.Repo{}, chosen: map[string]bool{}, from: &source{id: "source", dir: "."},
		}
		w.from.runner.Store(new("here"))
		if seed%2 == 0 {
			var err error
			w.from.org, err = forge.Open(forge.Gitea, "https://host/o", nil)
			require.NoError(t, err)
		}
		for range 40 {
			for range 1 + w.rng.IntN(3) {
				w.event()
			}
			w.pass()
		}
		w.requireSettles()
	}
	for _, kind := range []action{push{}, change{}, rename{}, empty{}, remove{}, forget{}, proof{}, relist{}} {
		require.Greater(t, seen[fmt.Sprintf("%T", kind)], 10, "%T", kind)
	}
}

func (w *model) tell(format string, args ...any) {
	w.story = append(w.story, fmt.Sprintf(format, args...))
}

func (w *model) require(holds bool, promise string) {
	if !holds {
		w.t.Fatalf("%s\n%s", promise, strings.Join(w.story, "\n"))
	}
}

func (w *model) tick() int {
	w.clock++
	return w.clock
}

func (w *model) faults() bool { return !w.isCalm && w.rng.IntN(15) == 0 }

func (w *model) event() {
	name, other := fmt.Sprint("o/", w.rng.IntN(3)), fmt.Sprint("o/", w.rng.IntN(4))
	switch kind := w.rng.IntN(20); {
	case kind < 11:
		w.changeHost(name, other)
	case kind < 17:
		w.administer(name, other)
	case kind == 17:
		w.tell("a backup is made")
		w.backup = maps.Clone(w.server)
	case kind == 18 && w.backup != nil:
		w.tell("the backup is restored")
		w.server, w.epoch = maps.Clone(w.backup), w.epoch+wire.GenerationGap
	case kind == 19:
		w.tell("the records are lost")
		w.records = nil
	}
}

func (w *model) changeHost(path, other string) {
	r := w.host[path]
	switch kind := w.rng.IntN(8); {
	case r != nil && kind < 2:
		r.isClosed = !r.isClosed
		w.tell("the host has %s closed: %t", path, r.isClosed)
	case r != nil && kind == 2:
		w.tell("the host deletes %s", path)
		delete(w.host, path)
	case r != nil && kind == 3 && w.host[other] == nil:
		w.tell("the host renames %s to %s", path, other)
		delete(w.host, path)
		w.host[other], r.path = r, other
	default:
		r = cmp.Or(r, &hosted{id: w.tick(), path: path, isClosed: w.rng.IntN(3) == 0})
		commit := commitID(w.tick())
		w.host[path], w.ownerOf[commit], r.commits = r, r, append(r.commits, commit)
		w.tell("the host commits to %s (id %d, closed: %t)", path, r.id, r.isClosed)
	}
	for _, commit := range r.commits {
		w.published[commit] = w.published[commit] || !r.isClosed
	}
}

func (w *model) administer(name, other string) {
	repo, exists := w.server[name]
	_, isTaken := w.server[other]
	if !exists {
		return
	}
	delete(w.server, name)
	switch kind := w.rng.IntN(8); {
	case kind == 0:
		w.tell("the admin deletes %s", name)
		return
	case kind == 1 && !isTaken:
		repo.Name = other
	case kind < 5:
		repo.Readers = []string{"user:ann"}
	default:
		repo.Public = !repo.Public
		if repo.Public && (repo.Origin.Closed != 0 || repo.Origin.Private != 0) {
			w.chosen[choiceOf(repo)] = true
		}
	}
	w.tell("the admin sets %s to %s, public: %t, readers: %v", name, repo.Name, repo.Public, repo.Readers)
	w.put(repo)
}

func choiceOf(repo api.Repo) string { return cmp.Or(repo.Origin.HostID, repo.Origin.Place) }

func (w *model) put(repo api.Repo) {
	repo.Version, repo.Source = strconv.Itoa(w.tick()), repo.Origin.Place
	w.server[repo.Name] = repo
}

func (w *model) lookup(name string) *api.Repo {
	if repo, exists := w.server[name]; exists {
		return &repo
	}
	return nil
}

func (r *hosted) listed() forge.Repo {
	return forge.Repo{ID: int64(r.id), Created: int64(r.id), Path: r.path, Private: r.isClosed}
}

func (w *model) list() {
	w.from.err = when(w.faults(), errDown)
	if w.from.err != nil {
		w.from.targets = when(w.rng.IntN(2) == 0, w.from.targets) // After a restart it has no last listing.
		for i := range w.from.targets {
			w.from.targets[i].isOld = true
		}
		return
	}
	w.from.targets = nil
	for _, path := range slices.Sorted(maps.Keys(w.host)) {
		t, err := parseLine([]string{"https://host/" + path + ".git"})
		require.NoError(w.t, err)
		t.from = w.from
		if w.from.org != nil {
			t.listed = &listing{Repo: w.host[path].listed(), org: w.from.org, name: path}
		}
		w.from.targets = append(w.from.targets, t)
	}
}

// pass returns the paths that it has found to be in step.
func (w *model) pass() (inStep []string) {
	w.list()
	w.tell("a pass begins; its listing's error: %v", w.from.err)
	var records []*pair
	for _, r := range w.records {
		records = append(records, &pair{target: target{record: r}, was: r.state, known: r.state})
	}
	m := newMatching([]*source{w.from}, w.from.targets, records)
	for _, name := range slices.Sorted(maps.Keys(w.server)) {
		m.offer(w.server[name])
	}
	m.match("here", nil)
	var gone []facts
	for _, p := range slices.Concat(m.listed, m.unlisted) {
		if p.record == nil {
			p.record = &record{}
			w.records = append(w.records, p.record)
		}
		p.record.state = p.known
		if p.listed != nil && w.from.err == nil {
			p.record.state.Host.see(p.listed.Private, int64(w.tick()))
		}
		if p.hasLeft() {
			gone = append(gone, w.factsOf(p.target))
		}
	}
	rules, _ := judgeSource(w.from, gone, 2)
	for _, f := range gone {
		_ = w.step(f.target, rules) // The next pass tries again.
	}
	for _, p := range m.listed {
		if w.step(p.target, mirroring) == nil {
			inStep = append(inStep, p.remote.path)
		}
	}
	return inStep
}

func (w *model) factsOf(t target) facts {
	s := (&Mirror{config: Config{Public: true}, sourceIDs: []string{w.from.id}}).newStep(t)
	s.name = s.id.Name
	return s.facts
}

func (w *model) step(t target, rules []rule) error {
	f := w.factsOf(t)
	if !t.hasLeft() || t.repo != nil {
		f.repo = w.lookup(f.name)
	}
	for range maxActions {
		f.epoch, f.now = w.epoch, int64(w.tick())
		known, next := decide(f, rules)
		f.known, t.record.state = known, known
		w.tell("  %s: %T%+[2]v", f.name, next)
		if w.faults() {
			w.changeHost(t.remote.path+when(t.hasLeft(), "o/0"), "o/3")
		}
		if w.faults() {
			w.administer(f.name, "o/3")
		}
		if end, isEnd := next.(finish); isEnd {
			return end.err
		}
		if w.faults() {
			w.tell("  that fails")
			return errDown
		}
		w.seen[fmt.Sprintf("%T", next)]++
		if err := w.perform(&f, next); err != nil || next == (discard{}) || next == (forget{}) {
			return err
		}
	}
	w.require(false, "a step ends")
	return nil
}

func (w *model) perform(f *facts, next action) error {
	onHost, base := w.host[f.target.remote.path], gitpush.CommitOf(f.repo)
	switch a := next.(type) {
	case discard:
		return nil
	case fetch:
		f.fetched = &fetched{err: errDown}
		if onHost != nil && !w.faults() {
			f.fetched = &fetched{head: onHost.commits[len(onHost.commits)-1]}
		}
	case tryAccess:
		f.access[a.url] = w.tryAccess(a.url)
	case identify:
		f.identified = new("")
	case relist:
		if onHost == nil {
			return errDown
		}
		f.relisted = new(onHost.listed())
	case proof:
		f.proofs[a] = a.claim == isUnseen || a.claim == stillGives || (a.claim != mayTake && w.ownerOf[a.commit] == w.ownerOf[f.fetched.head])
		return nil
	case push:
		return w.push(f, a)
	default:
		return w.write(f, next)
	}
	f.repo = w.lookup(f.name)
	return when(gitpush.CommitOf(f.repo) != base, gitpush.ErrMoved)
}

func (w *model) tryAccess(gitURL string) verdict {
	switch r := w.host[trimPath(strings.TrimPrefix(gitURL, "https://host/"))]; {
	case w.faults():
		return verdict{err: errDown}
	case r == nil || w.faults():
		return verdict{access: forge.Absent}
	case r.isClosed:
		return verdict{access: forge.Login}
	}
	return verdict{access: forge.Anyone}
}

// write performs an action that names the version of the settings.
func (w *model) write(f *facts, next action) error {
	if f.repo == nil {
		w.records = slices.DeleteFunc(w.records, func(r *record) bool { return r == f.target.record })
		return nil
	}
	repo := w.server[f.name]
	if repo.Version != f.repo.Version {
		return errors.New("changed")
	}
	switch a := next.(type) {
	case change:
		w.require(repo.Public || !a.public || w.published[repo.AcknowledgedCommit], "the mirror opens only what anyone could fetch")
		if repo.Origin.Epoch != 0 && a.origin.Epoch == 0 {
			delete(w.chosen, choiceOf(repo))
		}
		repo.Public, repo.Origin = a.public, a.origin
	case noteDoubt:
		repo.Origin = a.origin
	case rename:
		if w.lookup(a.name) != nil {
			f.renameErr = errors.New("taken")
			return nil
		}
		w.require(repo.Origin.HostID == f.target.listed.id(), "a rename follows the id")
		delete(w.server, f.name)
		repo.Name, repo.Origin, f.name, f.known.Name, f.known.ListedAs = a.name, a.origin, a.name, a.name, a.name
	case describe:
		repo.WebURL = a.links
	default:
		isListed := func(t target) bool {
			return gitpush.MayBe(repo.Origin, t.place()) && !slices.ContainsFunc(slices.Collect(maps.Values(w.server)), func(other api.Repo) bool {
				return other.Name != repo.Name && other.Origin.IsSame(repo.Origin)
			})
		}
		w.require(w.from.err == nil && !slices.ContainsFunc(w.from.targets, isListed), "only what a whole listing lacks is withdrawn")
		w.require(next == (empty{}) || len(repo.Readers) == 0, "readers are never deleted")
		repo.Origin.Held, repo.AcknowledgedCommit = gitpush.LastCommit(&repo), commitID(0)
		f.hasEmptied = true
	}
	w.put(repo)
	if next == (remove{}) || next == (forget{}) {
		delete(w.server, f.name)
	}
	f.changedFrom, f.changedTo, f.repo = f.repo, w.server[f.name].Version, w.lookup(f.name)
	if next == (forget{}) {
		return w.write(f, next)
	}
	return nil
}

func (w *model) push(f *facts, a push) error {
	repo, exists := w.server[f.name]
	commit := f.fetched.head
	switch {
	case repo.AcknowledgedCommit != gitpush.CommitOf(f.repo):
		return gitpush.ErrMoved
	case !exists:
		repo = api.Repo{Name: f.name, Public: a.public, Origin: f.origin, SourceConfirmed: true}
		repo.Origin.Notes = a.notes
	case repo.Origin.Former || !repo.Origin.IsSame(f.origin):
		return errors.New("another source")
	}
	if commit != repo.AcknowledgedCommit {
		// A push doesn't name the version, so a grant that races with it counts as coming after it.
		seen := cmp.Or(f.repo, &repo)
		w.require(!seen.Public || w.published[commit] || w.chosen[choiceOf(repo)], "the public gets only what anyone could fetch, or what the admin has opened")
		hasItsID := strconv.Itoa(w.ownerOf[commit].id) == repo.Origin.HostID
		isSame := hasItsID || w.ownerOf[commit] == w.ownerOf[gitpush.LastCommit(&repo)]
		w.require(len(seen.Readers) == 0 || isSame, "readers get no other repository's commit")
		w.require(hasItsID || f.target.listed == nil, "no commit gets another repository's id")
		repo.AcknowledgedCommit, repo.Origin.Place = commit, f.origin.Place
		w.put(repo)
	}
	f.repo, f.pushed = w.lookup(f.name), &pushed{origin: repo.Origin, commit: commit}
	return nil
}

// requireSettles checks what holds once the faults have ended. A name may take a pass to become free, and another to be used.
func (w *model) requireSettles() {
	w.isCalm = true
	for range 3 {
		w.pass()
	}
	before := maps.Clone(w.server)
	inStep := w.pass()
	w.require(maps.EqualFunc(before, w.server, func(a, b api.Repo) bool { return a.Version == b.Version }), "a pass with nothing new writes nothing")
	indexed := map[string]bool{}
	for _, repo := range w.server {
		indexed[repo.AcknowledgedCommit] = true
	}
	for path, r := range w.host {
		_, nameIsTaken := w.server[path]
		isRefused := nameIsTaken || slices.ContainsFunc(slices.Collect(maps.Values(w.server)), func(repo api.Repo) bool {
			return repo.Origin.Former && repo.Origin.Place == "host/"+path
		})
		w.require(slices.Contains(inStep, path) || isRefused, path+" is in step, unless another repository is in its way")
		w.require(!slices.Contains(inStep, path) || indexed[r.commits[len(r.commits)-1]], "what is called in step has its newest commit")
	}
}
