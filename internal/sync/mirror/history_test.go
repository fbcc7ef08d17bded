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

func (r *hosted) head() string { return r.commits[len(r.commits)-1] }

// model is a host, a server and a mirror's records, in memory. It drives matching and decide as a pass does, and judges each action.
type model struct {
	t     *testing.T
	rng   *rand.Rand
	story []string
	clock int
	// seen counts the kinds of action, so that the test can't pass by doing nothing.
	seen map[string]int

	host map[string]*hosted
	// hasAPI says that the host gives the id at a URL, unless it fails. Otherwise it is a plain server.
	hasAPI bool
	// histories has each commit with its ancestors. published has the commits that anyone could fetch at some time.
	histories map[string][]string
	published map[string]bool
	// fetchedFrom is the repository of the step's fetch, and answeredBy the one that the host has named since.
	fetchedFrom, answeredBy *hosted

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
			host: map[string]*hosted{}, hasAPI: seed%4 != 3, histories: map[string][]string{}, published: map[string]bool{},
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
	for _, kind := range []action{push{}, change{}, rename{}, empty{}, remove{}, forget{}, proof{}, relist{}, identify{}} {
		require.Greater(t, seen[fmt.Sprintf("%T", kind)], 10, "%T", kind)
	}
	for _, outcome := range []string{"confirmed", "trusted", "waits"} {
		require.Greater(t, seen[outcome], 10, outcome)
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
	switch kind := w.rng.IntN(9); {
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
	case r != nil && kind == 4:
		r = &hosted{id: w.tick(), path: path, commits: slices.Clone(r.commits), isClosed: w.rng.IntN(2) == 0}
		w.host[path] = r
		w.tell("a fork takes %s, and leaves no sign (id %d, closed: %t)", path, r.id, r.isClosed)
	default:
		r = cmp.Or(r, &hosted{id: w.tick(), path: path, isClosed: w.rng.IntN(3) == 0})
		commit := commitID(w.tick())
		w.host[path], r.commits = r, append(r.commits, commit)
		w.histories[commit] = slices.Clone(r.commits)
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
	case kind == 2 && w.rng.IntN(2) == 0:
		repo.Origin.Trusted = true
	case kind < 5:
		repo.Readers = []string{"user:ann"}
	default:
		repo.Public = !repo.Public
		if repo.Public && (repo.Origin.Closed != 0 || repo.Origin.Private != 0) {
			w.chosen[w.choiceOf(repo)] = true
		}
	}
	w.tell("the admin sets %s to %s, public: %t, readers: %v, trusted: %t", name, repo.Name, repo.Public, repo.Readers, repo.Origin.Trusted)
	w.put(repo)
}

// choiceOf is a URL's place, since a list's old and new URL of one repository have the same id.
func (w *model) choiceOf(repo api.Repo) string {
	return cmp.Or(when(w.from.org != nil, repo.Origin.HostID), repo.Origin.Place)
}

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

// pass returns the outcome for each path.
func (w *model) pass() map[string]error {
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
	outcomes := map[string]error{}
	for _, p := range m.listed {
		err := w.step(p.target, mirroring)
		if earlier, isKnown := outcomes[p.remote.path]; !isKnown || earlier != nil {
			outcomes[p.remote.path] = err
		}
		if api.HasCode(err, api.CodeHasReaders) {
			w.seen["waits"]++
		}
	}
	return outcomes
}

func (w *model) factsOf(t target) facts {
	s := (&Mirror{config: Config{Public: true}, sourceIDs: []string{w.from.id}}).newStep(t)
	s.name = s.id.Name
	return s.facts
}

func (w *model) step(t target, rules []rule) error {
	f := w.factsOf(t)
	w.fetchedFrom, w.answeredBy = nil, nil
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
			f.fetched, w.fetchedFrom = &fetched{head: onHost.head()}, onHost
		}
	case tryAccess:
		f.access[a.url] = w.tryAccess(a.url)
	case identify:
		f.identified = &identified{err: errDown}
		if w.hasAPI && onHost != nil && !w.faults() {
			f.identified, w.answeredBy = &identified{Repo: forge.Repo{ID: int64(onHost.id), Created: int64(onHost.id)}}, onHost
		}
	case relist:
		if onHost == nil {
			return errDown
		}
		f.relisted, w.answeredBy = new(onHost.listed()), onHost
	case proof:
		f.proofs[a] = w.isTrue(a, f.fetched, onHost)
		return nil
	case push:
		return w.push(f, a)
	default:
		return w.write(f, next)
	}
	f.repo = w.lookup(f.name)
	return when(gitpush.CommitOf(f.repo) != base, gitpush.ErrMoved)
}

func (w *model) isTrue(p proof, got *fetched, onHost *hosted) bool {
	switch p.claim {
	case isUnseen:
		return true
	case stillGives:
		return onHost != nil && slices.Contains(onHost.commits, got.head)
	case holds:
		return got != nil && slices.Contains(w.histories[got.head], p.commit)
	case continues:
		return w.sharesHistory(got.head, p.commit)
	}
	return false
}

func (w *model) sharesHistory(a, b string) bool {
	return len(w.histories[a]) > 0 && slices.Contains(w.histories[b], w.histories[a][0])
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
			delete(w.chosen, w.choiceOf(repo))
		}
		w.require(a.origin.Trusted == repo.Origin.Trusted, "only the admin gives or ends trust")
		keepsID := a.origin.HostID == repo.Origin.HostID || a.origin.Former
		w.require(keepsID || len(repo.Readers) == 0, "a repository with readers keeps its id")
		repo.Public, repo.Origin = a.public, a.origin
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

// push does to the origin what gitpush does, and judges what the readers get by the repository that was really fetched.
func (w *model) push(f *facts, a push) error {
	repo, exists := w.server[f.name]
	commit, origin := f.fetched.head, f.origin
	if a.storesID {
		origin = f.originNow()
	}
	isNew := commit != repo.AcknowledgedCommit
	switch {
	case repo.AcknowledgedCommit != gitpush.CommitOf(f.repo):
		return gitpush.ErrMoved
	case !exists:
		repo = api.Repo{Name: f.name, Public: a.public, Origin: origin, SourceConfirmed: true}
		repo.Origin.Notes = a.notes
	case repo.Origin.Former || !repo.Origin.IsSame(origin):
		return errors.New("another source")
	case isNew && !a.isProved && gitpush.IsShared(&repo):
		return errors.New("a guess")
	}
	// A proved push doesn't name the version, so a grant that races with it counts as coming after it.
	seen := cmp.Or(f.repo, &repo)
	if isNew {
		w.require(!seen.Public || w.published[commit] || w.chosen[w.choiceOf(repo)], "the public gets only what anyone could fetch, or what the admin has opened")
	}
	if isNew && gitpush.IsShared(seen) && (!seen.Public || !w.published[commit]) {
		w.requireMayReachReaders(*seen, commit)
	}
	if origin.HostID != "" && repo.Origin.HostID == "" {
		w.require(len(seen.Readers) == 0 || seen.Origin.Trusted, "a repository with readers gets an id only under trust")
		repo.Origin.HostID, repo.Origin.Created = origin.HostID, origin.Created
		w.put(repo)
	}
	if isNew {
		w.require(f.target.listed == nil || w.has(repo.Origin.HostID, commit), "no commit gets another repository's id")
		repo.Origin.Trusted = repo.Origin.Trusted && repo.Origin.Place == origin.Place
		repo.AcknowledgedCommit, repo.Origin.Place = commit, origin.Place
		w.put(repo)
	}
	f.repo, f.pushed = w.lookup(f.name), &pushed{origin: repo.Origin, commit: commit, isProved: a.isProved}
	return nil
}

// has reports whether the repository with an id, which the step has met, has a commit.
func (w *model) has(id, commit string) bool {
	return slices.ContainsFunc([]*hosted{w.fetchedFrom, w.answeredBy}, func(r *hosted) bool {
		return r != nil && strconv.Itoa(r.id) == id && slices.Contains(r.commits, commit)
	})
}

func (w *model) requireMayReachReaders(repo api.Repo, commit string) {
	if w.has(repo.Origin.HostID, commit) {
		w.seen["confirmed"]++
		return
	}
	w.require(repo.Origin.Trusted, "readers get no commit but of the repository whose id is stored, or from a trusted source")
	w.require(w.sharesHistory(commit, gitpush.LastCommit(&repo)), "a trusted source must share history with what the readers have")
	w.seen["trusted"]++
}

// requireSettles checks what holds once the faults have ended. A name may take a pass to become free, and another to be used.
func (w *model) requireSettles() {
	w.isCalm = true
	for range 3 {
		w.pass()
	}
	before := maps.Clone(w.server)
	outcomes := w.pass()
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
		err, isChecked := outcomes[path]
		isInStep := isChecked && err == nil
		waits := api.HasCode(err, api.CodeHasReaders)
		mustWait := slices.ContainsFunc(slices.Collect(maps.Values(w.server)), func(repo api.Repo) bool {
			isCovered := repo.Origin.HostID == strconv.Itoa(r.id) || (repo.Origin.Trusted && repo.Origin.HostID == "")
			return repo.Origin.Place == "host/"+path && gitpush.IsShared(&repo) && !isCovered
		})
		w.require(!waits || mustWait, path+" waits only if no rule covers it")
		w.require(isInStep || isRefused || waits, path+" is in step, unless it waits or another repository is in its way")
		w.require(!isInStep || indexed[r.head()], "what is called in step has its newest commit")
	}
}
