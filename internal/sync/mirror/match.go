package mirror

import (
	"cmp"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

// matching works out which of the server's repositories is which target's, and which have left. It does no I/O, and changes no record.
//
// The records are a cache, and the server can change behind them: it is restored, its admin renames a repository, or a push
// lands after its sync was stopped. They can also be lost. So each pass matches all three afresh, the surest evidence first:
//
//  1. A target has the repository under its own name, if the origins agree.
//  2. A record that no target has keeps the repository under its name. That has left, unless a new line of a list gives its name.
//  3. A target without one takes an unclaimed repository of its origin, under whichever name.
//  4. A line takes the unclaimed repository under the name that it gives, if only its URL can have changed.
//  5. What else this mirror has pushed is a second copy of a target's, or has left.
//
// A match only says where to look. Before a repository's readers get a commit, decide asks for proof.
type matching struct {
	sources []*source
	// listed have a target each, and unlisted only a record or a repository.
	listed, unlisted []*pair
	// byPlace has the listed, and leftAt the unlisted, by the keys of placeKeys. wanting has all by their names, in lower case.
	byPlace, leftAt, wanting map[string][]*pair

	// repos are those of the server's that may concern the mirror, and byName has them in lower case.
	repos  []*api.Repo
	byName map[string]*api.Repo
	// claimed are those that a pair has, and recorded those of them that its record has seen at the same place.
	claimed, recorded map[*api.Repo]bool
	runners           runners
}

// pair is a target with its state. Its record is nil if it has none yet.
type pair struct {
	target
	// was is the record's state when the matching began, and known what that should become.
	was, known state
}

func (p *pair) isNew() bool { return p.known.Name == "" }

// newMatching gives each target its record.
func newMatching(sources []*source, targets []target, records []*pair) *matching {
	m := &matching{
		sources: sources, byPlace: map[string][]*pair{}, leftAt: map[string][]*pair{}, wanting: map[string][]*pair{},
		byName: map[string]*api.Repo{}, claimed: map[*api.Repo]bool{}, recorded: map[*api.Repo]bool{},
	}
	shareListings(targets)
	byKey, taken := map[string][]*pair{}, map[*pair]bool{}
	for _, r := range records {
		byKey[r.was.Key] = append(byKey[r.was.Key], r)
	}
	// Those with a given name choose first.
	for _, named := range []bool{true, false} {
		for _, t := range targets {
			if t.named == named {
				m.addTarget(t, byKey[t.key()], taken)
			}
		}
	}
	m.unlisted = slices.DeleteFunc(slices.Clone(records), func(r *pair) bool { return taken[r] })
	for _, p := range m.listed {
		for _, key := range placeKeys(p.place()) {
			m.byPlace[key] = append(m.byPlace[key], p)
		}
	}
	for _, p := range m.unlisted {
		for _, key := range append(placeKeys(p.known.Origin), p.known.Key) {
			m.leftAt[key] = append(m.leftAt[key], p)
		}
	}
	for _, p := range slices.Concat(m.listed, m.unlisted) {
		m.wanting[p.wantedName()] = append(m.wanting[p.wantedName()], p)
	}
	return m
}

// addTarget adds a target once for each record that is its own. There are several if one repository has been pushed under two names.
func (m *matching) addTarget(t target, candidates []*pair, taken map[*pair]bool) {
	isCovered := t.isRepeat
	for _, r := range candidates {
		if api.CreatedApart(r.was.Origin.Created, t.created()) {
			continue // The host once gave the target's id to that one.
		}
		isExact := r.record.is(t) || strings.EqualFold(r.was.Name, t.name)
		if !taken[r] && (isExact || (!t.named && r.was.Given == "")) {
			own := t
			own.record = r.record
			m.listed = append(m.listed, &pair{target: own, was: r.was, known: r.was})
			taken[r], isCovered = true, true
		}
		isCovered = isCovered || isExact // Another line may have it under the same name.
	}
	if !isCovered {
		m.listed = append(m.listed, newPair(t))
	}
}

func newPair(t target) *pair {
	t.record, t.repo = nil, nil
	blank := state{Format: recordFormat, Key: t.key(), Path: t.path}
	if t.named {
		blank.Given = t.name
	}
	return &pair{target: t, was: blank, known: blank}
}

func (p *pair) wantedName() string { return strings.ToLower(cmp.Or(p.known.Name, p.name)) }

// placeKeys returns keys of which two origins share one if they may be the same.
func placeKeys(origin api.Origin) []string {
	keys := []string{gitpush.Anywhere(origin.Place)}
	if origin.HostID != "" {
		keys = append(keys, listedKey(origin.Place, origin.HostID))
	}
	return keys
}

// targetsAt returns the targets at an origin, or at one like it.
func (m *matching) targetsAt(origin api.Origin) (found []*pair) {
	for _, key := range placeKeys(origin) {
		for _, p := range m.byPlace[key] {
			if gitpush.MayBe(origin, p.place()) {
				found = append(found, p)
			}
		}
	}
	return found
}

// sourceOf returns the source that an origin or the name of a sync begins with, or nil.
func (m *matching) sourceOf(sync string) *source {
	return find(m.sources, func(s *source) bool { return strings.HasPrefix(sync, s.id) })
}

func find[T any](all []*T, fits func(*T) bool) *T {
	if i := slices.IndexFunc(all, fits); i >= 0 {
		return all[i]
	}
	return nil
}

// offer is given each of the server's repositories, and keeps those that may concern the mirror.
func (m *matching) offer(repo api.Repo) {
	name := strings.ToLower(repo.Name)
	if len(m.wanting[name]) > 0 || len(m.targetsAt(repo.Origin)) > 0 || m.sourceOf(repo.Origin.Sync) != nil || m.sourceOf(repo.Sync) != nil {
		m.repos, m.byName[name] = append(m.repos, &repo), &repo
	}
}

// match follows the last offer. runner is this machine's, and deleted has the server's deletions if a line of a list is new.
func (m *matching) match(runner string, deleted []api.FormerName) {
	for _, p := range m.listed {
		if repo := m.byName[p.wantedName()]; repo != nil && (gitpush.MayBe(repo.Origin, p.place()) || p.remembers(repo) && !m.isWantedAtItsPlace(repo)) {
			m.claim(p, repo)
		}
	}
	m.matchRecords()
	m.runners = m.findRunners(runner)
	for _, claim := range []func(*api.Repo) *pair{
		m.ownerByOrigin,
		func(repo *api.Repo) *pair { return m.lineWithNewURL(repo, deleted) },
		m.adoptLeftover,
	} {
		for _, repo := range m.repos {
			if m.claimed[repo] {
				continue
			}
			if p := claim(repo); p != nil {
				p.known.Name = repo.Name
				m.claim(p, repo)
			}
		}
	}
	for _, p := range m.listed {
		// The name that it had is another's by now, or may be one that its host has dropped.
		if p.repo == nil && !p.isNew() && (p.listed != nil || m.byName[p.wantedName()] != nil) {
			p.known.Name = p.name
		}
	}
	for _, p := range m.unlisted {
		p.from = m.homeOf(p)
	}
}

// isWantedAtItsPlace reports a repository that the target at its origin has under its name. A record of an earlier place has no claim on that.
func (m *matching) isWantedAtItsPlace(repo *api.Repo) bool {
	return slices.ContainsFunc(m.targetsAt(repo.Origin), func(p *pair) bool { return p.wantedName() == strings.ToLower(repo.Name) })
}

func (m *matching) claim(p *pair, repo *api.Repo) {
	p.repo, m.claimed[repo] = repo, true
	m.recorded[repo] = m.recorded[repo] || p.known.Origin.Place == repo.Origin.Place
}

func (m *matching) isPublic(name string) bool {
	repo := m.byName[strings.ToLower(name)]
	return repo != nil && repo.Public
}

// remembers reports whether a repository with the record's name is the record's.
func (p *pair) remembers(repo *api.Repo) bool {
	switch known := p.known; {
	case p.isNew():
		return false
	case repo.Source == "":
		return true
	case known.Origin.Place == "":
		return repo.Origin.Place == known.Replaces
	}
	return repo.Origin.IsSame(p.known.Origin)
}

// matchRecords gives the unlisted their repositories, and hands each to the URL that the user has put before its name, if there is one.
func (m *matching) matchRecords() {
	for _, old := range m.unlisted {
		repo := m.byName[old.wantedName()]
		if repo == nil || m.claimed[repo] || !old.remembers(repo) {
			continue
		}
		heir := m.lineNaming(repo)
		if heir == nil || !heir.isNew() {
			m.claim(old, repo)
			continue
		}
		heir.known.Name, heir.known.Replaces = repo.Name, repo.Origin.Place
		if old.known.Standing == sourceless {
			heir.known.Standing = sourceless
		}
		old.known.Name = ""
		m.claim(heir, repo)
	}
}

// lineNaming returns the line that gives a repository's name, if that has no repository yet. It may be nil.
func (m *matching) lineNaming(repo *api.Repo) *pair {
	return find(m.wanting[strings.ToLower(repo.Name)], func(p *pair) bool { return p.named && p.repo == nil })
}

// ownerByOrigin returns the target whose repository this is under another name, or nil.
func (m *matching) ownerByOrigin(repo *api.Repo) *pair {
	isOwn := m.runners.havePushed(repo.Origin)
	return find(m.targetsAt(repo.Origin), func(p *pair) bool {
		switch {
		case p.repo != nil:
			return false
		case repo.Origin.Sync == "" && p.remote.host != "" && !p.remembers(repo):
			return false // No hook names a remote, but any token that can push may have.
		case p.isNew() && (p.takeOver || (p.named && !isOwn)):
			return false // The user has asked for another name.
		}
		// If this mirror has pushed the target's, another pusher's is another copy.
		return isOwn || (repo.Origin.IsSame(p.place()) && m.sourceOf(p.known.Origin.Sync) == nil)
	})
}

// lineWithNewURL returns the line that gives the repository's name, if the user has changed its URL. It may be nil.
// The admin may have renamed the repository to that name instead, so every sign of that rules the line out.
func (m *matching) lineWithNewURL(repo *api.Repo, deleted []api.FormerName) *pair {
	if !m.runners.havePushed(repo.Origin) || len(m.targetsAt(repo.Origin)) > 0 {
		return nil
	}
	line := m.lineNaming(repo)
	if line == nil || line.known.Replaces == repo.Origin.Place {
		return line // A restore has brought the old URL back.
	}
	hadItsOwn := slices.ContainsFunc(deleted, func(former api.FormerName) bool { return gitpush.MayBe(former.Origin, line.place()) })
	hasItsOwn := slices.ContainsFunc(m.repos, func(other *api.Repo) bool { return gitpush.MayBe(other.Origin, line.place()) })
	if !line.isNew() || gitpush.IsBlank(repo) || hadItsOwn || hasItsOwn {
		return nil
	}
	line.known.Replaces = repo.Origin.Place
	return line
}

// adoptLeftover returns a pair for a repository that this mirror has pushed, and that nothing else has claimed. It may be nil.
func (m *matching) adoptLeftover(repo *api.Repo) *pair {
	origin := repo.Origin
	if checker := m.sourceOf(repo.Sync); m.sourceOf(origin.Sync) == nil && checker != nil && checker.org != nil {
		origin = inherited(repo)
	}
	from := m.sourceOf(origin.Sync)
	if !m.runners.havePushed(origin) {
		return nil
	}
	// A second copy was made under the old name before a rename was known.
	if first := find(m.targetsAt(origin), func(p *pair) bool { return !p.named }); first != nil {
		m.listed = append(m.listed, newPair(first.target))
		return m.listed[len(m.listed)-1]
	}
	blank := state{Format: recordFormat, Key: origin.Place, Path: from.pathOf(origin.Place)}
	switch {
	case origin.HostID != "" && from.org != nil:
		blank.Key = listedKey(origin.Place, origin.HostID)
	case blank.Path != "":
		blank.Key = blank.Path
	}
	// Its record may have another name, or may have been made here, with no origin to vouch for.
	if p := find(slices.Concat(m.leftAt[blank.Key], m.leftAt[gitpush.Anywhere(origin.Place)]), func(p *pair) bool {
		return p.repo == nil && (origin.IsSame(p.known.Origin) || (p.known.Origin.Place == "" && p.known.Key == blank.Key))
	}); p != nil {
		return p
	}
	if from.keepsAll() || gitpush.IsElsewhere(origin.Place) || (origin.Runner == "" && gitpush.IsBlank(repo)) {
		return nil
	}
	p := &pair{was: blank, known: blank}
	if origin.Runner != "" {
		p.known.Origin, p.known.Commit, p.known.IsCopied = origin, gitpush.LastCommit(repo), true
	}
	if gitpush.IsBlank(repo) && origin.Held != "" {
		p.known.Standing = left
	}
	if line := m.lineNaming(repo); line != nil {
		line.known.Name = repo.Name // It has been ruled out. With a name it is no new line, so it won't inherit from this record either.
	}
	m.unlisted = append(m.unlisted, p)
	return p
}

// homeOf returns the source that should list a repository: the one that last checked it, or pushed it, or has its record.
func (m *matching) homeOf(p *pair) *source {
	keeper := find(m.sources, func(s *source) bool { return p.record != nil && s.dir == filepath.Dir(p.record.path) })
	if p.repo == nil {
		return keeper
	}
	return cmp.Or(m.sourceOf(p.repo.Sync), m.sourceOf(p.repo.Origin.Sync), keeper)
}

// separate renames new targets that want the same name as another. None of them gets that name,
// since its readers may be meant for only one. A folder on this machine is named by its whole path instead.
func (m *matching) separate() {
	byName, peers := map[string][]*pair{}, map[string][]gitpush.HoldsPushed{}
	copies := map[string]int{}
	for _, p := range m.listed {
		copies[p.key()]++
		if !isRenamed(p.target, p.known, p.repo) {
			p.name = cmp.Or(p.known.Name, p.name) // Otherwise its old name is free for another.
		}
		byName[strings.ToLower(p.name)] = append(byName[strings.ToLower(p.name)], p)
		short := strings.ToLower(p.shortNames()[0])
		peers[short] = append(peers[short], p.holds())
	}
	for _, p := range m.listed {
		p.hasCopies = copies[p.key()] > 1
		p.peers = peers[strings.ToLower(p.shortNames()[0])]
		rival := find(byName[strings.ToLower(p.name)], func(other *pair) bool { return other.key() != p.key() })
		switch {
		case p.named || !p.isNew() || rival == nil:
		case p.remote.host == "":
			p.name = gitpush.Name(strings.Split(p.hostPath(), "/")...)
		default:
			p.clash = errSameName(rival.target, p.target)
		}
	}
}
