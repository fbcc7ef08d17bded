package watch

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/xml"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/terminal"
	"github.com/spur-search/spur/internal/cluster/auth"
	"github.com/spur-search/spur/internal/cluster/catalog/state/watches"
	"github.com/spur-search/spur/internal/wire"
)

// FeedType is a feed's Content-Type.
const FeedType = "application/atom+xml; charset=utf-8"

// feedEntries is how many events a feed shows.
const feedEntries = 50

// Feed is a watch's newest events.
type Feed struct {
	*api.Events
	// arrivedMs has the time at which each became searchable, or 0 if that isn't known.
	arrivedMs []int64
}

// ReadFeed takes what OpenFeed has returned.
func (s *Service) ReadFeed(ctx context.Context, owner auth.Principal, watch *wire.Watch) (Feed, error) {
	search, err := asSearch(watch)
	if err != nil {
		return Feed{}, err
	}
	events, places, err := s.Searcher.Headlines(ctx, owner.Credentials(), search, feedEntries)
	if err != nil || len(places) == 0 {
		return Feed{Events: events}, err
	}
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	dated, err := s.Catalog.ListWatches(ctx, &wire.ListWatchesRequest{Id: watch.Id, ByFeed: true, ToDate: places})
	return Feed{events, dated.GetArrivedMs()}, err
}

type datedEvent struct {
	api.Event
	updated time.Time
}

// dated returns the events oldest first. Some readers pass over an entry that isn't later than the last that they saw.
// So its time is when it became searchable, and a millisecond after the one before if they did together.
func (f Feed) dated(created time.Time) (events []datedEvent) {
	for i, event := range f.Events.Events {
		updated := cmp.Or(event.Date, created)
		if i < len(f.arrivedMs) && f.arrivedMs[i] != 0 {
			updated = time.UnixMilli(f.arrivedMs[i]).UTC()
		}
		events = append(events, datedEvent{event, updated})
	}
	slices.SortStableFunc(events, func(a, b datedEvent) int { return a.updated.Compare(b.updated) })
	last := created
	for i := range events {
		last = last.Add(time.Millisecond)
		if events[i].updated.After(last) {
			last = events[i].updated
		}
		events[i].updated = last
	}
	return events
}

// OpenFeed checks a feed's key, and returns its watch and the principal that it reads as. A wrong key costs the catalog nothing.
func (s *Service) OpenFeed(ctx context.Context, id, key string) (*wire.Watch, auth.Principal, error) {
	signature, err := base64.RawURLEncoding.Strict().DecodeString(key)
	if err != nil || !s.Signer.Signed(feedOf(id), signature) {
		return nil, auth.Principal{}, watches.ErrNoFeed()
	}
	found, err := s.list(ctx, auth.Principal{}, &wire.ListWatchesRequest{Id: id, ByFeed: true})
	if len(found) == 0 || found[0].FeedEnded {
		return nil, auth.Principal{}, cmp.Or[error](err, watches.ErrNoFeed())
	}
	owner := auth.Principal{Role: auth.Reader, User: found[0].User, Issuer: found[0].Issuer, Proof: auth.ByFeed}
	if owner.User == "" {
		owner.Role = auth.Admin
	}
	return found[0], owner, nil
}

// These are the parts of RFC 4287 that a feed has.
type (
	atomFeed struct {
		XMLName  xml.Name    `xml:"http://www.w3.org/2005/Atom feed"`
		ID       string      `xml:"id"`
		Title    string      `xml:"title"`
		Subtitle string      `xml:"subtitle,omitempty"`
		Updated  time.Time   `xml:"updated"`
		Author   string      `xml:"author>name"`
		Link     atomLink    `xml:"link"`
		Entries  []atomEntry `xml:"entry"`
	}
	atomEntry struct {
		ID      string    `xml:"id"`
		Title   string    `xml:"title"`
		Updated time.Time `xml:"updated"`
		Link    atomLink  `xml:"link"`
	}
	atomLink struct {
		Href string `xml:"href,attr"`
	}
)

// Atom writes events as a feed, newest first. Feeds pass through others' services, so it has no code, and not the query, which may be a secret.
func Atom(watch *wire.Watch, events Feed, origin string) ([]byte, error) {
	page, created := origin+"/watches?"+url.Values{"id": {watch.Id}}.Encode(), timeOf(watch.CreatedMs)
	feed := atomFeed{ID: "urn:spur:watch:" + watch.Id, Title: "Spur watch " + watch.Id, Updated: created, Author: "Spur", Link: atomLink{page}}
	reasons := slices.Clone(events.PartialReasons)
	if events.Unsearched() > 0 || events.HasNoHistory() {
		reasons = append(reasons, "without_history")
	}
	if len(reasons) > 0 {
		feed.Subtitle = "Some matches may be missing: " + strings.Join(reasons, ", ")
	}
	for _, event := range slices.Backward(events.dated(created)) {
		entry := atomEntry{
			ID: feed.ID + ":" + event.ID, Title: terminal.Safe(fmt.Sprintf("%s: %s at %.10s", event.Repo, event.Path, event.Commit)), Updated: event.updated,
			Link: atomLink{cmp.Or(event.WebURL.CommitLink(event.Commit, api.DecodePath(event.Path, event.PathBase64)), page)},
		}
		feed.Entries = append(feed.Entries, entry)
		if entry.Updated.After(feed.Updated) {
			feed.Updated = entry.Updated
		}
	}
	text, err := xml.MarshalIndent(feed, "", "  ")
	return slices.Concat([]byte(xml.Header), text, []byte("\n")), err
}
