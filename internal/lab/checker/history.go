package checker

import (
	"errors"
	"fmt"
	"iter"
	"net/http"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/lab/checker/oracle"
)

// history is all that a record says about the cluster's state over time. Once read it is not
// changed, so answers can be checked against it in parallel.
type history struct {
	header
	footer       *footer
	recoveries   []*recovery
	repos        []*repository
	byID         map[int]*repository
	teams        map[string]register[[]string]
	teamVersions map[string]register[version]
	tokens       map[string]register[int] // by user: the newest token's number, or 0 after a revocation
	commits      map[string]*commit
	texts        map[string]*oracle.Text    // by blob id
	paths        map[string]map[string]bool // by blob id, all at which it was ever pushed
	// snapshots holds the window of a first page that gave each one.
	snapshots map[string]window
	// firstShards is the fewest that any answer counted.
	firstShards int
	// pinned holds the first commit that any answer gave for a repository at a snapshot.
	pinned map[repoAt]*commit
	// patchStates are by the name of a repository with a history.
	patchStates map[string][]patchState
}

type repoAt struct {
	repo     *repository
	snapshot string
}

// readHistory goes through the record twice, since an answer can show a push that is recorded later.
func readHistory(path string) (*history, error) {
	h := &history{
		byID: map[int]*repository{}, teams: map[string]register[[]string]{}, commits: map[string]*commit{},
		teamVersions: map[string]register[version]{}, tokens: map[string]register[int]{},
		paths: map[string]map[string]bool{}, patchStates: map[string][]patchState{},
		texts: map[string]*oracle.Text{contract.BlobID(""): {}}, snapshots: map[string]window{}, pinned: map[repoAt]*commit{},
	}
	if err := scanRecord(path, h.addEvent, "header", "write", "patches", "recovery", "footer"); err != nil {
		return nil, err
	}
	h.endTokens()
	if h.footer == nil {
		return nil, fmt.Errorf("%s has no closing line, so it may lack writes that its answers show", path)
	}
	for _, repo := range h.repos {
		for _, a := range repo.name {
			if a.value == "" && a.End != never && repo.named("", window{a.End + 1, never}) == certain {
				repo.lifetime.End = min(repo.lifetime.End, a.End)
			}
		}
		if parent := repo.parent; parent != nil { // It comes earlier.
			repo.public, repo.archived, repo.readers, repo.settings = parent.public, parent.archived, parent.readers, parent.settings
			repo.topics = parent.topics
			repo.lifetime.End = min(repo.lifetime.End, parent.lifetime.End)
		}
	}
	if err := scanRecord(path, h.addEvent, "search", "read"); err != nil {
		return nil, err
	}
	h.fencePushes()
	return h, nil
}

func (h *history) addEvent(e *event) error {
	switch {
	case e.Header != nil:
		h.header = *e.Header
	case h.Version < 1 || h.Version > recordVersion:
		return fmt.Errorf("its version is %d, and this program reads up to version %d", h.Version, recordVersion)
	case e.Footer != nil:
		h.footer = e.Footer
	case e.Recovery != nil:
		h.recoveries = append(h.recoveries, e.Recovery)
	case e.Write != nil:
		return h.addWrite(e.Write)
	case e.Patches != nil:
		h.addPatchWrite(e.Patches)
	case e.Search != nil:
		h.addSearch(e.Search)
	case e.Read != nil && e.Read.Repo != nil:
		h.commits[e.Read.Repo.Acknowledged].markKnown(e.Read.End)
		h.addSighting(e.Read.Repo.Indexed, e.Read.Snapshot, e.Read.window, e.Read.Snapshot == "")
	case e.Read != nil && e.Read.Tree != nil:
		h.addSighting(e.Read.Tree.Commit, e.Read.Snapshot, e.Read.window, e.Read.Snapshot == "")
	}
	return nil
}

func (h *history) repository(w *write) *repository {
	if h.byID[w.Repo] == nil {
		repo := &repository{lifetime: window{never, never}}
		repo.root, repo.heldBack = &commit{repo: repo}, &commit{repo: repo}
		if _, ref, isRef := strings.Cut(w.Name, ":"); isRef {
			repo.parent, repo.suffix = h.byID[w.Parent], ":"+ref
		}
		h.byID[w.Repo] = repo
		h.repos = append(h.repos, repo)
	}
	repo := h.byID[w.Repo]
	repo.lifetime.Start = min(repo.lifetime.Start, w.Start)
	return repo
}

func (h *history) addWrite(w *write) error {
	switch w.Kind {
	case writePush:
		return h.addPush(w, h.repository(w))
	case writeTeam:
		if !w.void() {
			h.teams[w.Name] = append(h.teams[w.Name], assignment[[]string]{w.effect(), w.Members})
			h.teamVersions[w.Name] = append(h.teamVersions[w.Name], assignment[version]{w.effect(), version{w}})
		}
	case writeToken, writeRevoke:
		// Nobody holds a token that wasn't answered.
		if w.ok() || w.Kind == writeRevoke && w.unknown() {
			h.tokens[w.Name] = append(h.tokens[w.Name], assignment[int]{w.effect(), w.Token})
		}
	default:
		h.repository(w).addChange(w)
	}
	return nil
}

// addChange adds a put, a patch or a deletion.
func (r *repository) addChange(w *write) {
	if w.Kind == writeDelete {
		w.Change.Name = new("")
	}
	if w.void() && !r.confirms(w) && !r.provesAbsence(w) {
		return
	}
	// A patch that is answered found the repository under this name, and so fences an abandoned deletion.
	if w.Kind == writePut || w.ok() && w.Change.Name == nil {
		w.Change.Name = &w.Name
	}
	if w.Kind != writeDelete {
		r.settings = append(r.settings, w)
	}
	r.name.assign(w.effect(), w.Change.Name)
	r.public.assign(w.effect(), w.Change.Public)
	r.readers.assign(w.effect(), w.Change.Readers)
	r.archived.assign(w.effect(), w.Change.Archived)
	if w.Kind == writePut && w.Change.Topics == nil {
		w.Change.Topics = new([]string{})
	}
	r.topics.assign(w.effect(), w.Change.Topics)
	r.versions.assign(w.effect(), &version{w})
}

// confirms reports whether this is the retry of a rename or a deletion, whose 404 says that the
// attempt without an answer has landed.
func (r *repository) confirms(w *write) bool {
	return w.is(http.StatusNotFound) && w.Change.Name != nil &&
		slices.ContainsFunc(r.name, func(a assignment[string]) bool { return a.End == never && a.value == *w.Change.Name })
}

// provesAbsence reports whether this is a deletion that got 404 after the one write, with no answer, that would create the repository.
func (r *repository) provesAbsence(w *write) bool {
	mayHaveCreated := len(r.name) == 1 && r.name[0].value == w.Name && r.name[0].End == never
	return w.Kind == writeDelete && w.is(http.StatusNotFound) && mayHaveCreated
}

func (h *history) addPush(w *write, repo *repository) error {
	if w.Push == nil || w.Push.Base == nil {
		return errors.New("a push has no base")
	}
	base := repo.root
	if *w.Push.Base != "" {
		base = h.commits[*w.Push.Base]
		if base == nil {
			return fmt.Errorf("the base of %s was never pushed", w.Push.Commit)
		}
	}
	c := h.commits[w.Push.Commit]
	if c == nil {
		c = newCommit(w, base, h.texts)
		h.commits[c.id] = c
	}
	for _, file := range w.Files {
		id := blobOf(file, h.texts) // a retry may carry a content that the first attempt only named
		if h.paths[id] == nil {
			h.paths[id] = map[string]bool{}
		}
		h.paths[id][file.Path] = true
	}
	if w.void() {
		return nil
	}
	// A push that is answered found the repository under this name, and so fences an abandoned deletion or rename.
	if base == repo.root || w.ok() && len(repo.name) > 0 && repo.name[len(repo.name)-1].End == never {
		repo.name.assign(w.effect(), &w.Name)
	}
	if base == repo.root {
		repo.versions.assign(w.effect(), &version{w})
	}
	c.sent, c.fenced = min(c.sent, w.Start), max(c.fenced, w.effect().fenced)
	if w.Ack != nil {
		c.markKnown(w.End)
		if w.Ack.Searchable {
			c.markShown(w.End)
		}
	}
	return nil
}

// fencePushes dates the pushes that landed unanswered. Each did so before the answer to any change of settings that began after its client had gone.
func (h *history) fencePushes() {
	for _, c := range h.commits {
		if !c.landed() {
			continue
		}
		for _, set := range c.repo.settings {
			if set.ok() && set.Start > c.fenced {
				c.markKnown(set.End)
			}
		}
	}
}

func (h *history) addSearch(s *search) {
	for _, p := range s.Pages {
		if p.Count == nil {
			continue
		}
		if _, seen := h.snapshots[p.Count.Snapshot]; !seen {
			h.snapshots[p.Count.Snapshot] = p.window
		}
		for _, group := range p.Count.Groups {
			h.addSighting(group.Commit, p.Count.Snapshot, p.window, true)
		}
	}
	for i, p := range s.answered() {
		if total := p.Answer.Shards.Total; total > 0 && (h.firstShards == 0 || total < h.firstShards) {
			h.firstShards = total
		}
		if _, seen := h.snapshots[p.Answer.Snapshot]; !seen && i == 0 {
			h.snapshots[p.Answer.Snapshot] = p.window
		}
		for _, id := range p.commits() {
			h.addSighting(id, p.Answer.Snapshot, p.window, i == 0)
		}
	}
}

// addSighting notes that an answer showed a commit as indexed. A fresh one wasn't tied to an older snapshot.
func (h *history) addSighting(id, snapshot string, w window, fresh bool) {
	c := h.commits[id]
	if c == nil {
		return
	}
	c.markShown(w.End)
	if at := (repoAt{c.repo, snapshot}); snapshot != "" && h.pinned[at] == nil {
		h.pinned[at] = c
	}
	if fresh {
		c.lastCurrent = max(c.lastCurrent, w.Start)
	}
}

// alive returns the repositories that may exist during a window.
func (h *history) alive(w window) (repos []*repository) {
	for _, repo := range h.repos {
		if repo.lifetime.Start <= w.End && w.Start <= repo.lifetime.End {
			repos = append(repos, repo)
		}
	}
	return repos
}

// indexed returns the commits at which a repository may be in a snapshot that was taken during w.
func (h *history) indexed(repo *repository, snapshot string, w window) []*commit {
	if c := h.pinned[repoAt{repo, snapshot}]; c != nil {
		return []*commit{c}
	}
	return repo.lastShown(w.Start).onwards(w.End)
}

// answered returns the pages that have an answer. Each request of an export reads as a page with a result for
// each location.
func (s *search) answered() (pages []page) {
	for _, p := range s.Pages {
		if p.Export != nil {
			p.Answer = &contract.Page{Coverage: p.Export.Closing.Coverage, Cursor: p.Export.Closing.Cursor}
			for _, file := range p.Export.Files {
				result := contract.Result{Blob: file.Blob, Locations: []contract.Location{file.Location}, Lines: file.Lines}
				p.Answer.Results = append(p.Answer.Results, result)
			}
		}
		if p.Answer != nil {
			pages = append(pages, p)
		}
	}
	return pages
}

// commits yields each repository's name and commit that the page shows, once.
func (p page) commits() iter.Seq2[string, string] {
	return func(yield func(name, id string) bool) {
		pairs := map[[2]string]bool{}
		for name, id := range p.Answer.Commits {
			pairs[[2]string{name, id}] = true
		}
		for _, result := range p.Answer.Results {
			for _, location := range result.Locations {
				pairs[[2]string{location.Repo, location.Commit}] = true
			}
		}
		for pair := range pairs {
			if !yield(pair[0], pair[1]) {
				return
			}
		}
	}
}
