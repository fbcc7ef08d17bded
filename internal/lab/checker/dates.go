package checker

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/lab/checker/oracle"
)

// addDates gives dates to most pushes, in each way that the API has. old has the contents of the push's base.
func (w *repoWriter) addDates(request *write, old map[string]string) {
	// A push that repairs a repository can take no date from a tree that is lost too.
	if w.config.MayLoseData && request.Push.Full {
		request.Push.Date = w.Time()
	}
	if w.OneIn(4) {
		return
	}
	if w.OneIn(3) {
		request.Push.Date = w.Time()
	}
	for i := range request.Files {
		request.Files[i].Date = oracle.Pick(w.Generator, w.Time(), w.Time(), w.Time(), w.Time(), time.Time{}, oracle.FarFuture)
	}
	path := oracle.Pick(w.Generator, append(slices.Sorted(maps.Keys(old)), "absent")...)
	if !request.Push.Full && !slices.ContainsFunc(request.Files, func(f contract.File) bool { return f.Path == path }) {
		request.Files = append(request.Files, contract.File{Path: path, Date: w.Time(), OnlyDate: true})
	}
}

// datesAfter returns the known dates of the tree that a push leaves.
func datesAfter(w *write, base *commit, tree map[string]string) map[string]time.Time {
	dates := map[string]time.Time{}
	for path, date := range base.dates {
		if tree[path] == base.tree[path] {
			dates[path] = date
		}
	}
	for _, file := range w.Files {
		switch given := cmp.Or(file.Date, w.Push.Date); {
		case tree[file.Path] == "", given.Equal(oracle.FarFuture):
			delete(dates, file.Path)
		case !given.IsZero():
			dates[file.Path] = given
		}
	}
	return dates
}

// orderByDate checks a page of a search with sort:updated, against the pages before it too.
//
// A result keeps the place of a location that the caller has since lost, and doesn't show it. So its
// date is at least its first location's, and if anything may have been lost, only that is known of it.
func (w *walk) orderByDate(a *contract.Page) {
	if !w.Query.NewestFirst || w.Export {
		return
	}
	isExact := !w.mayHaveLostAccess()
	for _, file := range w.filesOf(a) {
		if len(file[0].Locations) == 0 {
			continue // Another rule has been broken.
		}
		first := file[0].Locations[0]
		for _, result := range file {
			if !slices.IsSortedFunc(append([]contract.Location{first}, result.Locations...), newerFirst) {
				w.broke(RuleOrder, "the locations of %s aren't newest first", result.Blob)
			}
		}
		if w.isPassed(first.Date) {
			w.broke(RuleOrder, "%s %s is dated %v, and comes after a file of %v", first.Repo, first.Path, first.Date, *w.noNewerThan)
		}
		if isExact {
			w.noNewerThan = &first.Date
		}
	}
}

func newerFirst(a, b contract.Location) int { return b.Date.Compare(a.Date) }

// isPassed reports whether a search with sort:updated has gone beyond the files of a date, so that no later page can have one.
func (w *walk) isPassed(date time.Time) bool {
	return w.noNewerThan != nil && date.After(*w.noNewerThan)
}
