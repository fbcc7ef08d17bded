package ingest

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/date"
	"github.com/spur-search/spur/internal/wire"
)

// A file's date is no part of its location. So a push that changes only a date adds the location again, with
// no content and no remove. That holds for a push of the last commit too, which is how an indexed repository gets dates.

// mostAhead allows for a clock in the wrong time zone. A later date would stay at the top of every search by date.
const mostAhead = 24 * time.Hour

// NeedsDates reports whether a commit, which may be nil, lacks dates.
func NeedsDates(last *wire.Commit) bool { return last != nil && !last.Dated }

func checkDates(header *api.PushHeader) error {
	if header.Dates != "" && header.Dates != api.AllDates && header.Dates != api.ChangedDates {
		return badLine(1, `Give "all" or "changed", or leave it out.`, `"dates" has an unknown value`)
	}
	return nil
}

// settleDates gives each file the date of its line or of the header. A line that has only a date gets the rest from the stored file.
func (p *push) settleDates(ctx context.Context, files []file) error {
	var bare []*file
	latest := date.Of(p.out.begun.Add(mostAhead))
	for i := range files {
		f := &files[i]
		if !f.hasDate && !p.header.Date.IsZero() {
			f.Date, f.hasDate = date.Of(p.header.Date), true
		}
		if !f.hasDate || f.Deleted || f.Date > latest {
			f.Date = date.Unknown
		}
		switch {
		case f.onlyDate && p.header.Full:
			return api.Errorf(api.CodeInvalidRequest, fileHint, "%.100q has only a date, and a full push must give each file's content", f.Path)
		case f.onlyDate:
			bare = append(bare, f)
		case p.changesNothing():
			return api.Errorf(api.CodeInvalidRequest, `Give each line only "path" and "date".`, "%.100q has content, in a push of a commit's dates", f.Path)
		}
	}
	return p.old.complete(ctx, bare)
}

// complete gives the lines that have only a date the files that are at their paths. One with no file there does nothing, as its deletion would.
func (o *oldTree) complete(ctx context.Context, files []*file) error {
	if len(files) == 0 {
		return nil
	}
	slices.SortFunc(files, func(a, b *file) int { return bytes.Compare(a.Path, b.Path) })
	finder := o.tree.NewFinder()
	for _, f := range files {
		old, found, err := finder.Get(ctx, f.Path)
		if err != nil {
			return err
		}
		if found {
			f.Blob, f.Oversized, f.Attributes = o.spread.Blob(old.Blob), old.Oversized, old.Attributes
		} else {
			f.Deleted, f.Date = true, date.Unknown
		}
	}
	return nil
}

// compareDates takes the date of the stored file that has the same content at the same path, once unchanged is set.
func (f *file) compareDates(stored date.Date) {
	if !f.hasDate {
		f.Date = stored
	}
	f.redated = f.unchanged && f.Date != stored
}

// keepDatesInRepair follows replaceAll. The repository has lost content, but its tree may still have the dates that the push doesn't give.
func (p *push) keepDatesInRepair() {
	givesAll := p.header.Dates == api.AllDates || !p.header.Date.IsZero() || p.sender.refills
	if !givesAll {
		p.old.replaced = newOldTree(p.in.cfg.Trees.Open(p.last.GetTree()), p.before.Spread, true, p.header.Files)
	}
}

// prepareReplaced goes on without a tree that is lost too.
func (p *push) prepareReplaced(ctx context.Context) error {
	if p.old.replaced == nil {
		return nil
	}
	err := p.old.replaced.prepare(ctx)
	if p.isTreesFault(ctx, err) {
		p.old.replaced, err = nil, nil
	}
	return err
}

func (o *oldTree) keepReplacedDate(f *file) {
	if o.replaced != nil && !f.Deleted {
		stored := *f
		o.replaced.recognize(&stored)
		f.Date = stored.Date
	}
}

// redate emits the add that gives a stored file its new date.
func (p *push) redate(f file) error {
	p.redates++
	f.content, f.reference = nil, true
	p.weight.add(f)
	if len(p.references.missing) > 0 || p.repeat && p.adds > 0 { // It will be refused.
		return nil
	}
	return p.out.add(f)
}

// leavesDated returns Commit.dated.
func (p *push) leavesDated() bool {
	switch {
	case p.header.Dates == api.AllDates:
		return true
	case p.repeat, p.sender.refills:
		return p.last.Dated
	}
	return p.header.Dates == api.ChangedDates && p.last.GetDated() && !p.replaces
}
