package checker

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/lab/checker/oracle"
)

// walk is a search being checked: all of its pages, or an export.
type walk struct {
	judge
	*search
	matcher  *oracle.Matcher
	pages    []page
	snapshot string
	first    window // in which the snapshot was taken
	whole    window

	limit, maxLines, maxLocations int

	places map[place]bool
	// blobs holds those returned, and whether the answer excuses some of their locations.
	blobs map[string]bool
	// damaged holds the repositories that some page may have withheld for that reason.
	damaged map[*repository]bool
	// reached is a rank that some earlier result can't have beaten.
	reached oracle.Rank
	// noNewerThan is the like for sort:updated, or nil.
	noNewerThan *time.Time
}

type place struct {
	repo *repository
	path string
}

// endedByLoss reports whether a page was refused because a loss of data changed the order of its search's results.
func (p page) endedByLoss() bool {
	return p.Refusal != nil && strings.Contains(p.Refusal.Message, "has lost data")
}

func (j judge) search(s *search) error {
	matcher, err := oracle.Compile(s.Query)
	if err != nil || len(s.Pages) == 0 {
		return fmt.Errorf("the record's search for %s is damaged: %w", s.Request.Query, err)
	}
	w := &walk{judge: j, search: s, matcher: matcher, pages: s.answered(), places: map[place]bool{}, blobs: map[string]bool{},
		damaged: map[*repository]bool{}}
	for i, p := range s.Pages {
		w.turnTo(p, i)
		w.refusal(w.excuses()...)
		if mayBeReordered := j.MayLoseData && i > 0 && !s.Export; !mayBeReordered || !p.endedByLoss() {
			w.expiry(s.Pages[0].Start)
		}
	}
	if s.Pages[0].Count != nil {
		w.count(s.Pages[0])
	}
	if len(w.pages) == 0 {
		return nil
	}
	w.snapshot = w.pages[0].Answer.Snapshot
	w.first, w.whole = w.pages[0].window, window{w.pages[0].Start, w.pages[len(w.pages)-1].End}
	w.limit, w.maxLines, w.maxLocations = cmp.Or(s.Request.Limit, 50), cmp.Or(s.Request.MaxLines, 10), cmp.Or(s.Request.MaxLocations, 5)
	if s.Export {
		w.limit, w.maxLines, w.maxLocations = math.MaxInt, math.MaxInt, math.MaxInt
	}
	for i, p := range w.pages {
		w.turnTo(p, i)
		w.form(p)
		if i > 0 {
			w.continues(w.pages[i-1].Answer, p.Answer)
		}
		w.shownCommits(p)
		w.damage(p)
		w.results(p.Answer)
		w.order(p.Answer)
		w.orderByDate(p.Answer)
	}
	w.searchedRefs()
	w.turnTo(w.pages[0], 0)
	fitting := w.completeness()
	for i, p := range w.pages {
		w.turnTo(p, i)
		w.lag(&p.Answer.Coverage, fitting)
	}
	return nil
}

// excuses returns the codes with which the search may be refused. A query that is confined to the
// load's own repositories has a scope far under 64 MB, so it is never too broad.
func (w *walk) excuses() []string {
	if !w.matcher.AdmitsSomeOf("another/repository") {
		return []string{"snapshot_expired"}
	}
	if w.Query.Root.HasRefs() {
		return []string{"snapshot_expired", "too_broad", "too_many_refs"}
	}
	return []string{"snapshot_expired", "too_broad"}
}

func (w *walk) turnTo(p page, i int) {
	kind := fmt.Sprintf("page %d of", i+1)
	if w.Export {
		kind = "export of"
	} else if w.Count {
		kind = "count of"
	}
	w.judge = w.on(p.call, "%s %q as %s", kind, w.Request.Query, w.User)
}

// form checks that a page's fields agree with each other.
func (w *walk) form(p page) {
	a := p.Answer
	w.coverage(&a.Coverage)
	files := w.filesOf(a)
	atBound := func(f shownFile) bool { return f.locations() == w.maxLocations }
	full, continued := len(files) == w.limit || a.Bytes >= contract.FullPageBytes, contract.ReasonLimit
	if w.Export {
		continued = contract.ReasonBudget
	}
	for complaint, broken := range map[string]bool{
		continued + " doesn't go with a cursor":  a.Has(continued) != (a.Cursor != ""),
		"limit doesn't go with a full page":      len(files) > w.limit || a.Has(contract.ReasonLimit) && !full,
		"the page goes on long after it is full": a.Bytes > 2*contract.FullPageBytes+1<<20,
		"locations is given and none were cut":   a.Has(contract.ReasonLocations) && !slices.ContainsFunc(files, atBound),
		"access_lost is given and none was":      a.Has(contract.ReasonAccessLost) && !w.mayHaveLostAccess(),
		"budget comes with no hint":              a.Has(contract.ReasonBudget) && a.Hint == "",
		"the closing line miscounts its files":   p.Export != nil && p.Export.Closing.Files != len(p.Export.Files),
	} {
		if broken {
			w.broke(RuleForm, "%s: %d results with %+v", complaint, len(a.Results), a.Coverage)
		}
	}
}

// mayHaveLostAccess reports whether some repository in its scope may have been readable for only a part of a walk.
// A search only suspects that such a one has a match, but an export knows.
func (w *walk) mayHaveLostAccess() bool {
	mayMatch := func(c *commit) bool { return w.matching(c, &w.pages[0].Answer.Coverage).most > 0 }
	return w.MayLoseData || slices.ContainsFunc(w.alive(w.whole), func(repo *repository) bool {
		mayBeLost := slices.ContainsFunc(repo.names(w.whole), w.matcher.AdmitsSomeOf) && w.canRead(w.User, repo, w.whole) == possible
		return mayBeLost && (!w.Export || slices.ContainsFunc(w.indexed(repo, w.snapshot, w.first), mayMatch))
	})
}

// coverage checks the fields that pages, exports and counts share.
func (w *walk) coverage(a *contract.Coverage) {
	for complaint, broken := range map[string]bool{
		"partial doesn't go with its reasons":    a.Partial != (len(a.Reasons) > 0),
		"shards_missing doesn't go with a count": a.Has(contract.ReasonMissing) != (a.Shards.Missing > 0),
		"the shard counts are impossible":        a.Shards.Total < 1 || a.Shards.Missing < 0 || a.Shards.Missing > a.Shards.Total,
		"damaged doesn't go with a list":         a.Has(contract.ReasonDamaged) != (len(a.Damaged) > 0),
		"there is no snapshot":                   a.Snapshot == "",
		"lag's totals don't go with its list":    !addsUp(a.Lag),
	} {
		if broken {
			w.broke(RuleForm, "%s: %+v", complaint, *a)
		}
	}
}

func (w *walk) continues(before, after *contract.Page) {
	if after.Snapshot != before.Snapshot {
		w.broke(RuleCursor, "the snapshot changed from %s to %s", before.Snapshot, after.Snapshot)
	}
	lasting := []string{contract.ReasonMissing, contract.ReasonBudget}
	if w.TellsOfLosses { // Otherwise the next page may come from a gateway that has no such reason.
		lasting = append(lasting, contract.ReasonAccessLost)
	}
	for _, reason := range lasting {
		// An export's budget only says that it must be resumed.
		if before.Has(reason) && !after.Has(reason) && (!w.Export || reason != contract.ReasonBudget) {
			w.broke(RuleCursor, "%s was on the page before, and is gone", reason)
		}
	}
}

// shownCommits checks each repository that a page names, and the commit that it gives for it.
func (w *walk) shownCommits(p page) {
	for name, id := range p.commits() {
		c := w.commits[id]
		switch {
		case id == "":
			w.mayName(name)
			continue
		case c == nil || c.sent > w.first.End:
			w.broke(RuleAtomic, "%s is at %s, which was refused or not yet sent", name, id)
			continue
		}
		switch {
		case w.canReadAs(w.User, c.repo, name, p.window) == impossible:
			w.broke(RuleAccess, "it shows %s, whose names were %q and readers %q", name, c.repo.names(p.window), c.repo.readers.during(p.window))
		case w.canRead(w.User, c.repo, w.first) == impossible:
			w.broke(RuleSnapshot, "it shows %s, whose readers were %q when the snapshot was taken", name, c.repo.readers.during(w.first))
		case w.replacedBefore(w.User, c, w.first):
			w.broke(RuleReplaced, "it shows %s at %s, which was replaced at %v, before the caller was let in", name, id, c.next().known)
		case c.repo.parent != nil && w.admits(c.repo) == impossible:
			w.broke(RuleMatch, "it names %s, which the query doesn't select", name)
		}
		if other := w.pinned[repoAt{c.repo, p.Answer.Snapshot}]; other != c && other != nil {
			w.broke(RuleOneCommit, "%s is at both %s and %s in snapshot %s", name, id, other.id, p.Answer.Snapshot)
		}
		if floor := c.repo.lastShown(w.first.Start); c.depth < floor.depth {
			w.broke(RuleMonotonic, "%s is at %s, though the later %s was shown at %v", name, id, floor.id, floor.shown)
		}
		if listed := p.Answer.Commits[name]; !w.Export && listed != id {
			w.broke(RuleOneCommit, "%s has a file from %s, and commits says %q", name, id, listed)
		}
	}
}

// mayName returns the repositories that the page may mean by a name, and requires that there is one.
func (w *walk) mayName(name string) []*repository {
	repos := slices.DeleteFunc(w.alive(w.call.window), func(repo *repository) bool {
		return w.canReadAs(w.User, repo, name, w.call.window) == impossible
	})
	if len(repos) == 0 {
		w.broke(RuleAccess, "it names %s, which the caller can't read", name)
		return nil
	}
	repos = slices.DeleteFunc(repos, func(repo *repository) bool { return w.barredThen(w.User, repo, w.snapshot, w.first) })
	if len(repos) == 0 {
		w.broke(RuleSnapshot, "it names %s, which the caller couldn't read when the snapshot was taken", name)
	}
	return repos
}

// damage checks the repositories that a page withholds for having lost data.
func (w *walk) damage(p page) {
	for _, name := range p.Answer.Damaged {
		if !strings.HasPrefix(name, w.Namespace) {
			continue
		}
		if !w.MayLoseData {
			w.broke(RuleDamaged, "%s is withheld, though a good copy of everything was left", name)
		}
		for _, repo := range w.mayName(name) {
			w.damaged[repo] = true
		}
	}
	for _, result := range p.Answer.Results {
		for _, location := range result.Locations {
			if slices.Contains(p.Answer.Damaged, location.Repo) {
				w.broke(RuleDamaged, "%s is to be withheld whole, and %s is shown", location.Repo, location.Path)
			}
		}
	}
}

// shownFile is a blob's results, which follow each other. It has several if its locations differ in their lines.
type shownFile []contract.Result

func (f shownFile) locations() (count int) {
	for _, result := range f {
		count += len(result.Locations)
	}
	return count
}

func (w *walk) filesOf(a *contract.Page) (files []shownFile) {
	for i, result := range a.Results {
		if w.Export || i == 0 || result.Blob != a.Results[i-1].Blob {
			files = append(files, nil)
		}
		files[len(files)-1] = append(files[len(files)-1], result)
	}
	return files
}

func (w *walk) results(a *contract.Page) {
	cut := false
	for _, file := range w.filesOf(a) {
		blob := file[0].Blob
		if _, again := w.blobs[blob]; again && !w.Export {
			w.broke(RuleCursor, "%s is returned twice", blob)
		}
		w.blobs[blob] = a.Has(contract.ReasonLocations) && file.locations() == w.maxLocations
		var looks []string
		for _, result := range file {
			if len(result.Locations) == 0 || file.locations() > w.maxLocations {
				w.broke(RuleForm, "%s has %d locations, and %d in one result", blob, file.locations(), len(result.Locations))
				continue
			}
			for _, location := range result.Locations {
				w.location(location, blob)
			}
			isCut := w.content(result, a)
			cut = cut || isCut
			look := fmt.Sprint(isCut, result.Lines)
			if len(looks) > 0 && !w.maySplit(looks, look, a) {
				w.broke(RuleCursor, "%s is returned twice, though its lines don't differ", blob)
			}
			looks = append(looks, look)
		}
	}
	if cut != a.Has(contract.ReasonLines) && !a.Has(contract.ReasonBudget) {
		w.broke(RuleComplete, "lines were left out: %t, and the reasons are %v", cut, a.Reasons)
	}
}

// maySplit reports whether a blob may have one more result. Its lines must differ from the earlier ones',
// unless they were cut short or are more than a shard compares.
func (w *walk) maySplit(earlier []string, look string, a *contract.Page) bool {
	const surelyCompared = 16 << 10
	return w.matcher.LinesMayDiffer() && (!slices.Contains(earlier, look) || len(look) > surelyCompared || a.Has(contract.ReasonBudget))
}

func (w *walk) location(location contract.Location, blob string) {
	c, path := w.commits[location.Commit], location.RawPath()
	if c == nil || c.tree[path] != blob {
		w.broke(RuleInCommit, "%s at %q has no file %s with the content %s", location.Repo, location.Commit, path, blob)
		return
	}
	if location.Ref != strings.TrimPrefix(c.repo.suffix, ":") {
		w.broke(RuleForm, "a location in %s has the ref %q", location.Repo, location.Ref)
	}
	if !location.Date.Equal(c.dates[path]) || location.Date.Location() != time.UTC {
		w.broke(RuleDate, "%s %s at %s is dated %v, and not %v", location.Repo, path, c.id, location.Date, c.dates[path])
	}
	if w.places[place{c.repo, path}] {
		w.broke(RuleCursor, "%s %s is returned twice", location.Repo, path)
	}
	w.places[place{c.repo, path}] = true
	if w.matches(c, w.variants(c), path) == impossible {
		w.broke(RuleMatch, "%s %s doesn't match", location.Repo, path)
	}
}

// content checks a result's lines and language, and reports whether max_lines left some lines out.
func (w *walk) content(result contract.Result, a *contract.Page) (cut bool) {
	text, best := w.texts[result.Blob], result.Locations[0]
	if text == nil {
		w.broke(RuleInCommit, "the content %s was never uploaded", result.Blob)
		return false
	}
	shown := w.maxLines
	// Only a result that fills a page by itself is cut for its size, and it is then the last.
	tooLarge := a.Bytes >= contract.FullPageBytes && result.Blob == a.Results[len(a.Results)-1].Blob && sizeOf(result) >= contract.FullPageBytes*9/10
	if a.Has(contract.ReasonBudget) && !w.Export || tooLarge {
		shown = min(shown, len(result.Lines))
	}
	var want []contract.Line
	for _, at := range result.Locations {
		var err error
		want, err = w.linesAt(at, text, result.Lines, shown)
		if err != nil {
			w.broke(RuleMatch, "%s %s: %v", at.Repo, at.Path, err)
			break
		}
	}
	language := oracle.Language(best.Path)
	if !w.Export && (language != "" && result.Language != language || len(want) > 0 && result.Lossy != text.Lossy) {
		w.broke(RuleMatch, "%s %s has language %q and lossy %t", best.Repo, best.Path, result.Language, result.Lossy)
	}
	return len(want) > shown
}

// linesAt returns all of a location's lines, and an error unless those that it got are the ones to show.
// Which sides of an OR hold there can depend on its repository's name and settings, so any that it may have had will do.
func (w *walk) linesAt(at contract.Location, text *oracle.Text, got []contract.Line, shown int) (all []contract.Line, err error) {
	var matchers []*oracle.Matcher
	if c := w.commits[at.Commit]; c != nil {
		for _, doc := range w.variants(c) {
			doc.Path, doc.Text, doc.Date = at.RawPath(), text, c.dates[at.RawPath()]
			if w.matcher.Matches(doc) {
				matchers = append(matchers, w.matcher.At(doc))
			}
		}
	}
	if len(matchers) == 0 || !w.OwnLines {
		matchers = append(matchers, w.matcher)
	}
	if !w.OwnLines {
		matchers = append(matchers, w.matcher.BeforeFormat6())
	}
	for _, matcher := range matchers {
		all, err = matcher.Lines(text), oracle.CompareLines(got, matcher.Shown(text, got, shown))
		if err == nil {
			break
		}
	}
	return all, err
}

// sizeOf returns a result's size as JSON.
func sizeOf(result contract.Result) int {
	encoded, _ := json.Marshal(result) // It was decoded from JSON.
	return len(encoded)
}

// variants returns a Doc for each name and settings that a commit's repository may have had during the walk.
func (w *walk) variants(c *commit) (docs []oracle.Doc) {
	for _, name := range c.repo.names(w.whole) {
		for _, archived := range c.repo.archived.during(w.whole) {
			for _, topics := range c.repo.topics.during(w.whole) {
				doc := oracle.Doc{Repo: name, Branch: c.branch, Archived: archived, Topics: strings.Join(topics, " ")}
				if name != "" && !slices.Contains(docs, doc) {
					docs = append(docs, doc)
				}
			}
		}
	}
	return docs
}

func (w *walk) matches(c *commit, variants []oracle.Doc, path string) certainty {
	text := w.texts[c.tree[path]]
	return across(variants, func(doc oracle.Doc) certainty {
		if text == nil {
			return possible
		}
		doc.Path, doc.Text, doc.Date = path, text, c.dates[path]
		return sure(w.matcher.Matches(doc))
	})
}
