// Package watch is the gateway's part of watches: it makes, lists and reads them, and writes their feeds.
//
// A watch is a saved query that runs when it is read, with its user's rights at that moment. So a push costs nothing more
// however many watches there are, and no event is stored that a purge or a change of access would have to find.
package watch

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/base64"
	"net/url"
	"strings"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/auth"
	"github.com/spur-search/spur/internal/cluster/catalog/state/watches"
	"github.com/spur-search/spur/internal/search/advice"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// sessionFeedLife is that of the longest token that a user can make.
	sessionFeedLife = 90 * 24 * time.Hour
	// catalogTimeout outlasts the election of a new leader.
	catalogTimeout = 15 * time.Second
)

// Catalog is the part of catalogclient.Client that watches need.
type Catalog interface {
	Begin(context.Context, *wire.BeginRequest) (*wire.BeginResponse, error)
	ListWatches(context.Context, *wire.ListWatchesRequest) (*wire.ListWatchesResponse, error)
}

// Searcher is searcher.Searcher.
type Searcher interface {
	WatchStart(ctx context.Context, who *wire.Credentials, query string, watch *wire.Watch) (advice.Advice, error)
	Events(context.Context, *wire.Credentials, *wire.Watch, api.EventsRequest) (*api.Events, error)
	Headlines(ctx context.Context, who *wire.Credentials, watch *wire.Watch, limit int) (*api.Events, []*wire.Arrival, error)
}

// Service is safe for concurrent use. Its methods take the URL at which the caller reaches Spur as origin.
type Service struct {
	Catalog  Catalog
	Searcher Searcher
	// Signer makes the keys of feeds, so none is stored.
	Signer auth.Signer
	Admin  *auth.AdminTokens
}

// confirm checks a caller's token.
func (s *Service) confirm(ctx context.Context, who auth.Principal) error {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	_, err := s.Catalog.Begin(ctx, &wire.BeginRequest{Credentials: who.Credentials()})
	return err
}

// find returns the caller's watches, or with an id, that one alone.
func (s *Service) find(ctx context.Context, who auth.Principal, id string) ([]*wire.Watch, error) {
	return s.list(ctx, who, &wire.ListWatchesRequest{Credentials: who.Credentials(), Id: id})
}

func (s *Service) list(ctx context.Context, who auth.Principal, req *wire.ListWatchesRequest) ([]*wire.Watch, error) {
	if err := s.confirm(ctx, who); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	resp, err := s.Catalog.ListWatches(ctx, req)
	for _, watch := range resp.GetWatches() {
		watch.FeedEnded = watch.FeedEnded || watch.User == "" && !s.isAdminToken(watch.Token)
		if who.Proof == auth.ByJWT {
			watches.Bound{EndsMs: who.Expires.UnixMilli()}.Hide(watch)
		}
	}
	return resp.GetWatches(), err
}

func (s *Service) isAdminToken(hash []byte) bool {
	return len(hash) == len(auth.TokenHash{}) && s.Admin.Has(auth.TokenHash(hash))
}

// Get returns one of the caller's watches.
func (s *Service) Get(ctx context.Context, who auth.Principal, id string) (*wire.Watch, error) {
	if err := api.CheckWatchID(id); err != nil {
		return nil, err
	}
	found, err := s.find(ctx, who, id)
	if len(found) == 0 {
		return nil, cmp.Or[error](err, watches.ErrNotFound())
	}
	return found[0], nil
}

// List returns the caller's watches.
func (s *Service) List(ctx context.Context, who auth.Principal, origin string) (list api.WatchList, _ error) {
	found, err := s.find(ctx, who, "")
	for _, watch := range found {
		list.Watches = append(list.Watches, s.Describe(watch, origin))
	}
	return list, err
}

// Describe gives a watch its public form.
func (s *Service) Describe(watch *wire.Watch, origin string) api.Watch {
	public := api.Watch{ID: watch.Id, Query: watch.Query, Created: timeOf(watch.CreatedMs)}
	if watch.FeedEnded {
		return public
	}
	// The key is a parameter, since logs have paths.
	public.Feed = origin + "/api/v1/watches/" + watch.Id + "/feed?" + url.Values{"key": {base64.RawURLEncoding.EncodeToString(s.Signer.Sign(feedOf(watch.Id)))}}.Encode()
	if watch.FeedEndsMs != 0 {
		public.FeedExpires = timeOf(watch.FeedEndsMs)
	}
	return public
}

func timeOf(ms int64) time.Time { return time.UnixMilli(ms).UTC().Truncate(time.Second) }

// feedOf returns what a feed's key signs.
func feedOf(id string) string { return "feed of watch " + id }

// New checks a query, and returns the watch for the caller to add to the log, with the advice for a query that may never match.
func (s *Service) New(ctx context.Context, who auth.Principal, query string) (*wire.Watch, advice.Advice, error) {
	whole, err := advice.ForWatch(query)
	if err != nil {
		return nil, advice.Advice{}, err
	}
	watch := &wire.Watch{Id: strings.ToLower(rand.Text()[:api.WatchIDLength]), User: who.User, Issuer: who.Issuer, Query: query, Token: who.Token[:]}
	switch who.Proof {
	case auth.ByCookie:
		watch.FeedEndsMs, watch.FeedLifeMs = time.Now().Add(sessionFeedLife).UnixMilli(), sessionFeedLife.Milliseconds()
	case auth.ByJWT:
		watch.FeedEndsMs = who.Expires.UnixMilli()
	}
	given, err := s.Searcher.WatchStart(ctx, who.Credentials(), whole, watch)
	return watch, given, err
}

// Events reads a page of a watch that is the caller's.
func (s *Service) Events(ctx context.Context, who auth.Principal, watch *wire.Watch, req api.EventsRequest) (*api.Events, error) {
	search, err := asSearch(watch)
	if err != nil {
		return nil, err
	}
	return s.Searcher.Events(ctx, who.Credentials(), search, req)
}

// asSearch returns what a Searcher needs of a watch.
func asSearch(watch *wire.Watch) (*wire.Watch, error) {
	query, err := advice.ForWatch(watch.Query)
	return &wire.Watch{Id: watch.Id, Query: query, Visible: watch.Visible, HiddenFrom: watch.HiddenFrom}, err
}
