package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

// The records are a cache, and the server can change behind them: it is restored, its admin renames a repository, or a push
// lands after its sync was stopped. So each pass reads the server's list, and first makes the records agree with it.

// entry is a repository of the server's that may be this mirror's.
type entry struct {
	api.Repo
	origin api.Origin
	// targets are those at its place, or at one like it.
	targets []target
	// record is the one that has it, or nil.
	record *record
}

// comparison is one reading of the server's list, against a plan.
type comparison struct {
	*Mirror
	entries []*entry
	// unlisted are the plan's.
	unlisted []*record
	// targetOf is by record, and byPlace by the keys of placeKeys.
	targetOf map[*record]target
	byPlace  map[string][]target
	// byName has the records by the names, in lower case, that they have or want.
	byName map[string][]*record
	// found are the records whose repositories the server has.
	found map[*record]bool
	// held has the names of the repositories that the server holds each sync to.
	held map[string][]string
	// mended says that the plan is out of date.
	mended bool
}

// compare makes the records agree with the server, and returns nil if that can't be listed.
func (m *Mirror) compare(ctx context.Context, p *plan) (_ *comparison, err error) {
	c := newComparison(m, p)
	private := map[string]string{}
	for repo, err := range m.config.Client.Repos(ctx) {
		if err != nil {
			m.privateCommits.Store(nil)
			return nil, fmt.Errorf("can't list the server's repositories: %w", err)
		}
		c.add(repo)
		if repo.Sync != "" {
			c.held[repo.Sync] = append(c.held[repo.Sync], repo.Name)
		}
		if last := gitpush.LastCommit(&repo); !repo.Public && last != "" && m.config.Public {
			private[last] = repo.Name
		}
	}
	runners := c.ownRunners()
	for _, e := range c.entries {
		from := m.sourceOf(e.origin)
		if !runners[e.origin.Sync+e.origin.Runner] {
			from = nil
		}
		if i := slices.IndexFunc(m.sources, func(s *source) bool { return s.syncName() == e.Sync }); i >= 0 && e.record != nil {
			e.record.heldTo.Store(m.sources[i])
		}
		err = errors.Join(err, c.mend(ctx, e, from))
	}
	m.privateCommits.Store(&private)
	for _, t := range p.targets {
		t.record.absent.Store(!c.found[t.record])
	}
	for _, r := range p.unlisted {
		r.absent.Store(!c.found[r])
	}
	return c, err
}

// beginReports tells each source's health which repositories it answers for in this pass.
func (c *comparison) beginReports(p *plan) {
	onServer, wanted := map[string]*api.Repo{}, map[*source]map[string]*api.Repo{}
	for _, e := range c.entries {
		onServer[strings.ToLower(e.Name)] = &e.Repo
	}
	for _, from := range c.sources {
		wanted[from] = map[string]*api.Repo{}
	}
	want := func(from *source, r *record, name string) {
		wanted[from][name] = nil
		if !r.absent.Load() {
			wanted[from][name] = onServer[strings.ToLower(name)]
		}
	}
	for _, r := range p.unlisted {
		if s := r.get(); !s.Left && !r.absent.Load() {
			want(c.homeOf(r), r, s.Name)
		}
	}
	for _, t := range p.targets {
		if name := cmp.Or(t.record.get().Name, t.name); wanted[t.from][name] == nil {
			want(t.from, t.record, name)
		}
	}
	for _, from := range c.sources {
		from.health.begin(from.syncName(), wanted[from], c.held[from.syncName()])
	}
}

func newComparison(m *Mirror, p *plan) *comparison {
	c := &comparison{
		Mirror: m, unlisted: p.unlisted, held: map[string][]string{},
		targetOf: p.targetOf, byPlace: map[string][]target{}, byName: map[string][]*record{}, found: map[*record]bool{},
	}
	for _, t := range p.targets {
		for _, key := range placeKeys(t.place()) {
			c.byPlace[key] = append(c.byPlace[key], t)
		}
		name := strings.ToLower(cmp.Or(t.record.get().Name, t.name))
		c.byName[name] = append(c.byName[name], t.record)
	}
	// These come last, since a repository that a target has hasn't left.
	for _, r := range m.records.all() {
		if _, isListed := c.targetOf[r]; !isListed {
			name := strings.ToLower(r.get().Name)
			c.byName[name] = append(c.byName[name], r)
		}
	}
	return c
}

// placeKeys returns keys of which two origins share one if they may be the same.
func placeKeys(origin api.Origin) []string {
	keys := []string{gitpush.Anywhere(origin.Place)}
	if origin.HostID != "" {
		keys = append(keys, listedKey(origin.Place, origin.HostID))
	}
	return keys
}

// add keeps a repository if it may be this mirror's.
func (c *comparison) add(repo api.Repo) {
	e := &entry{Repo: repo, origin: repo.Origin}
	for _, key := range placeKeys(e.origin) {
		for _, t := range c.byPlace[key] {
			if gitpush.MayBe(e.origin, t.place()) {
				e.targets = append(e.targets, t)
			}
		}
	}
	for _, r := range c.byName[strings.ToLower(repo.Name)] {
		if e.record == nil && c.has(r, e) {
			e.record, c.found[r] = r, true
		}
	}
	if e.record != nil || len(e.targets) > 0 || c.isOwn(e.origin) {
		c.entries = append(c.entries, e)
	}
}

// has reports whether a repository is that of a record with its name.
func (c *comparison) has(r *record, e *entry) bool {
	s := r.get()
	if t, isListed := c.targetOf[r]; isListed && gitpush.MayBe(e.origin, t.place()) {
		return true
	}
	return e.Source == "" || e.origin.IsSame(s.origin()) || e.origin.Place == s.Replaces || s.Adopt
}

// ownRunners returns the Sync and Runner of each origin that one of this mirror's sources wrote. A list of the same path may
// be another machine's. But a container has a new name at each start, so one that has half of a machine's repositories is that one.
func (c *comparison) ownRunners() map[string]bool {
	all, kept := map[string]int{}, map[string]int{}
	for _, e := range c.entries {
		if !c.isOwn(e.origin) {
			continue
		}
		tag := e.origin.Sync + e.origin.Runner
		all[tag]++
		isRecorded := e.record != nil && e.record.get().Place == e.origin.Place
		if isRecorded || slices.ContainsFunc(e.targets, func(t target) bool { return e.origin.IsSame(t.place()) }) {
			kept[tag]++
		}
	}
	own := map[string]bool{}
	for _, from := range c.sources {
		best := from.id + ownRunner()
		own[best] = true
		for _, tag := range slices.Sorted(maps.Keys(all)) {
			switch {
			case !strings.HasPrefix(tag, from.id):
			case own[tag] || 2*kept[tag] >= all[tag]:
				own[tag] = true
				if tag != from.id && all[tag] > all[best] {
					best = tag
				}
			case all[tag] > kept[tag] && !from.warnedOfTwin.Swap(true):
				c.config.Log.Warn("a sync of the same name has pushed repositories from another machine; if nothing mirrors them now, remove them with 'spur repo delete'",
					"from", from.label, "count", all[tag]-kept[tag])
			}
		}
		from.runner.Store(new(strings.TrimPrefix(best, from.id)))
	}
	return own
}

// mend gives a repository a record, if it should have one. from is the source that pushed it, or nil if none of this mirror's did.
func (c *comparison) mend(ctx context.Context, e *entry, from *source) error {
	if e.record != nil {
		return c.reviveDeparture(ctx, e)
	}
	wants := func(t target) bool { return !c.found[t.record] && t.mayHave(e.origin, from != nil) }
	if from == nil && !slices.ContainsFunc(e.targets, wants) {
		return nil
	}
	// The list is some moments old, and a job may have renamed or deleted it since.
	now, err := gitpush.Lookup(ctx, c.config.Client, e.Name)
	if err != nil || now == nil || now.Origin != e.Origin {
		return err
	}
	if i := slices.IndexFunc(e.targets, wants); i >= 0 {
		t := e.targets[i]
		c.found[t.record], c.mended = true, true
		return c.pointAt(t, t.record, e.Repo)
	}
	if from == nil {
		return nil
	}
	if r := c.departedRecord(e); r != nil {
		e.record, c.found[r] = r, true
		err := r.update(func(s *state) { s.Name = e.Name })
		if err != nil {
			return err
		}
		return c.reviveDeparture(ctx, e)
	}
	if r := c.lineWithNewURL(e); r != nil {
		hadItsOwn, err := c.wasDeleted(c.targetOf[r].place())
		if err != nil {
			return err
		}
		if r.get().Name != "" || !hadItsOwn {
			c.found[r] = true
			return r.update(func(s *state) { s.Name, s.Replaces = e.Name, e.origin.Place })
		}
		// With a name, it is no new line, and so inherits nothing in the next plan.
		err = r.update(func(s *state) { s.Name = e.Name })
		if err != nil {
			return err
		}
	}
	// It is a second copy, which was made under the old name before its rename was known.
	if i := slices.IndexFunc(e.targets, func(t target) bool { return !t.named }); i >= 0 {
		c.mended = true
		return c.pointAt(e.targets[i], c.records.create(e.targets[i]), e.Repo)
	}
	return c.recallDeparture(ctx, e, from)
}

// departedRecord returns the record of a repository that has left its source, and that the admin has renamed since. It may be nil.
func (c *comparison) departedRecord(e *entry) *record {
	for _, r := range c.unlisted {
		if s := r.get(); !c.found[r] && s.Name != "" && e.origin.IsSame(s.origin()) {
			return r
		}
	}
	return nil
}

// lineWithNewURL returns the record of the line that gives the repository's name, if the user has changed its URL. It may be nil.
// The admin may have renamed the repository to that name instead, so every sign of that rules the line out.
func (c *comparison) lineWithNewURL(e *entry) *record {
	if len(e.targets) > 0 {
		return nil // Its own URL is still listed.
	}
	for _, r := range c.byName[strings.ToLower(e.Name)] {
		t, s := c.targetOf[r], r.get()
		if !t.named || c.found[r] {
			continue
		}
		isRestored := s.Replaced == e.origin.Place
		isUnknown := s.Name == "" && !gitpush.IsBlank(&e.Repo)
		hasItsOwn := slices.ContainsFunc(c.entries, func(other *entry) bool { return gitpush.MayBe(other.origin, t.place()) })
		if (isRestored || isUnknown) && !hasItsOwn {
			return r
		}
	}
	return nil
}

// mayHave reports whether a repository is the target's, if the server has none under the target's name. isOwn says that this mirror pushed it.
func (t target) mayHave(origin api.Origin, isOwn bool) bool {
	s := t.record.get()
	switch {
	case s.Name == "" && (t.takeOver || (t.named && !isOwn)):
		return false // The user has asked for another name.
	case isOwn:
		return gitpush.MayBe(origin, t.place())
	}
	// If this mirror has pushed the target's, this is another copy.
	return origin.IsSame(t.place()) && !s.Pushed && (s.Name != "" || origin.Place == t.place().Place)
}

// pointAt makes a record of the target follow a repository.
func (m *Mirror) pointAt(t target, r *record, repo api.Repo) error {
	origin := repo.Origin
	if was := r.get().Name; was != "" {
		m.config.Log.Info("follows its new name", "repo", repo.Name, "was", was)
	} else if t.named {
		m.config.Log.Warn("keeps the name that it has on the server; 'spur repo rename' gives it another", "repo", repo.Name, "listed as", t.name)
	}
	return r.update(func(s *state) {
		s.Name, s.Place = repo.Name, origin.Place
		switch {
		case t.listed == nil:
		case origin.Place == t.remote.key():
			s.ListedAs = t.listed.name // Any other name is the admin's choice.
		default:
			s.ListedAs = repo.Name // The host has renamed it since.
		}
	})
}

// followRename looks for a repository that has lost its name since the pass compared. It returns nil if there is none.
func (s *step) followRename(ctx context.Context) (*api.Repo, error) {
	if s.record.get().Name == "" || s.record.absent.Load() {
		return nil, nil
	}
	for repo, err := range s.config.Client.Repos(ctx) {
		if err != nil {
			return nil, err
		}
		isRecorded := func(r *record) bool { return strings.EqualFold(r.get().Name, repo.Name) }
		origin := repo.Origin
		if origin.IsSame(s.id.Origin) && s.mayHave(origin, s.isOwn(origin)) && !slices.ContainsFunc(s.records.all(), isRecorded) {
			if err := s.pointAt(s.target, s.record, repo); err != nil {
				return nil, err
			}
			s.id = s.identity()
			return s.followVisibility(ctx, s.record, s.id)
		}
	}
	s.record.absent.Store(true)
	return nil, nil
}

// reviveDeparture has a repository withdrawn again, if it has left and the server has it all the same.
func (c *comparison) reviveDeparture(ctx context.Context, e *entry) error {
	if _, isListed := c.targetOf[e.record]; isListed || !c.isOwn(e.origin) {
		return nil
	}
	if gitpush.IsBlank(&e.Repo) {
		return c.noteHeld(ctx, e)
	}
	return e.record.update(func(s *state) { s.Place, s.Pushed, s.Left = e.origin.Place, true, false })
}

// noteHeld tells the server the last commit of a repository that an earlier release emptied, so that every pusher can ask for it.
func (c *comparison) noteHeld(ctx context.Context, e *entry) error {
	s := e.record.get()
	if !gitpush.HasLostItsCommit(&e.Repo) || !s.Left || strings.Trim(s.Commit, "0") == "" {
		return nil
	}
	origin := e.origin
	origin.Held = s.Commit
	return c.change(ctx, &e.Repo, e.Public, origin)
}

// recallDeparture makes the record of a repository that a source has pushed, and no longer has.
func (c *comparison) recallDeparture(ctx context.Context, e *entry, from *source) error {
	if from.single || gitpush.IsElsewhere(e.origin.Place) {
		return nil
	}
	if e.origin.Runner == "" && from.err != nil {
		// It may not have left, but must not stay public if it has closed. Its record is never saved.
		standIn := &record{state: state{Name: e.Name, Place: e.origin.Place, URL: urlOf(e.origin.Place)}}
		return c.followAccessOf(ctx, standIn, from)
	}
	if e.origin.Runner == "" {
		if gitpush.IsBlank(&e.Repo) {
			return nil
		}
		// An earlier release pushed it, maybe from a list of the same path on another machine.
		_, err := c.config.Client.PatchRepoAt(ctx, e.Name, e.Version, api.RepoPatch{Public: new(false)})
		return errors.Join(err, fmt.Errorf("%s came from %s, which no longer has it, so it is now private; if nothing mirrors it, remove it with 'spur repo delete'", e.Name, from.label))
	}
	c.mended = true
	left := state{Key: e.origin.Place, URL: urlOf(e.origin.Place), Path: from.pathOf(e.origin.Place)}
	switch {
	case e.origin.HostID != "":
		left.Key = listedKey(e.origin.Place, e.origin.HostID)
	case left.Path != "":
		left.Key = left.Path
	}
	return c.records.createIn(from, e.Name+"\n"+e.Source, left).update(func(s *state) {
		s.Name, s.Place, s.Commit, s.Pushed = e.Name, e.origin.Place, gitpush.LastCommit(&e.Repo), true
		s.HostID, s.HostCreated, s.Left = e.origin.HostID, e.origin.Created, gitpush.IsBlank(&e.Repo) && e.origin.Held != ""
		if s.HostID != "" {
			s.ListedAs = e.Name
		}
	})
}

// pathOf returns the path of a place that lies in the source's folder, or else "".
func (s *source) pathOf(place string) string {
	folder, err := filepath.EvalSymlinks(s.label)
	below, isInside := strings.CutPrefix(gitpush.FolderOf(place), folder+"/")
	if err != nil || !isInside {
		return ""
	}
	return filepath.Join(s.label, below)
}
