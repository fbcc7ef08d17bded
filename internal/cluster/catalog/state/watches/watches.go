// Package watches owns the tables of users' saved queries. A watch has no state but its query and its beginning, so
// no push reads or writes these tables.
//
// A watch lasts until its user deletes it. Its feed is a credential, and so also ends whenever a token would.
package watches

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/base/patch"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// Format is the first that has watches.
const Format = 7

// ErrNotFound is the same for another's watch as for none.
func ErrNotFound() *api.Error {
	return api.Errorf(api.CodeNotFound, "List yours with 'spur watch list'.", "you have no such watch")
}

// ErrNoFeed is the same for a feed that has ended as for a wrong URL.
func ErrNoFeed() *api.Error {
	return api.Errorf(api.CodeNotFound, "Make a new watch for a new feed.", "there is no such feed, or it has ended")
}

func watchKey(id string) rows.Key { return rows.In(rows.TableWatch).Raw([]byte(id)) }

func watchesOf(user string) rows.Key { return rows.In(rows.TableUserWatch).Text(user) }

// View reads the newest watches.
type View struct {
	rows     *rows.Reader
	identity *identity.View
}

// NewView returns a View of some rows.
func NewView(r *rows.Reader, identity *identity.View) View { return View{r, identity} }

// get returns nil if there is no such row.
func (v *View) get(id string) *wire.Watch {
	watch := &wire.Watch{}
	if !v.rows.Get(watchKey(id), watch) {
		return nil
	}
	return watch
}

func (v *View) allOf(user string) (all []*wire.Watch) {
	for _, id := range v.rows.Under(watchesOf(user)) {
		if watch := v.get(string(id)); watch != nil {
			all = append(all, watch)
		}
	}
	return all
}

// isOwnedBy is false for a watch of whoever had the user's name on an earlier code host.
func (v *View) isOwnedBy(watch *wire.Watch, user string) bool {
	return watch != nil && watch.User == user && v.identity.IsSameUser(user, watch.Epoch)
}

// List returns a caller's watches, or the one that the request names.
func (v *View) List(req *wire.ListWatchesRequest, at time.Time) (*wire.ListWatchesResponse, error) {
	if req.ByFeed {
		watch := v.get(req.Id)
		if watch == nil || v.describeFeed(watch, at).FeedEnded {
			return nil, ErrNoFeed()
		}
		resp := &wire.ListWatchesResponse{Watches: []*wire.Watch{watch}}
		for _, at := range req.ToDate {
			resp.ArrivedMs = append(resp.ArrivedMs, repos.ArrivalTime(v.rows, at.Repo, at.Epoch))
		}
		return resp, nil
	}
	who, err := v.identity.Authenticate(req.Credentials, at)
	if err != nil {
		return nil, err
	}
	resp := &wire.ListWatchesResponse{}
	if who.User == "" && !who.Admin {
		return resp, nil
	}
	candidates := []*wire.Watch{v.get(req.Id)}
	if req.Id == "" {
		candidates = v.allOf(who.User)
	}
	bound := v.boundOf(req.Credentials.GetTokenHash(), req.Credentials.GetIssuer(), at)
	for _, watch := range candidates {
		if v.isOwnedBy(watch, who.User) {
			resp.Watches = append(resp.Watches, v.describeFeed(watch, at))
			bound.Hide(watch)
		}
	}
	slices.SortFunc(resp.Watches, func(a, b *wire.Watch) int { return cmp.Compare(a.Epoch, b.Epoch) })
	return resp, nil
}

// describeFeed gives a watch what its token means for its feed. The admin's token is the gateway's to check.
func (v *View) describeFeed(watch *wire.Watch, at time.Time) *wire.Watch {
	if watch.User != "" && len(watch.Token) > 0 {
		token := v.identity.TokenAt(watch.Token, at)
		watch.FeedEnded = watch.FeedEnded || token == nil
		watch.FeedEndsMs = earlier(watch.FeedEndsMs, token.GetExpiresMs())
	}
	hasExpired := watch.FeedEndsMs != 0 && at.UnixMilli() >= watch.FeedEndsMs
	watch.FeedEnded = watch.FeedEnded || hasExpired || !v.identity.KeepsTokensOf(watch.User, watch.Epoch)
	return watch
}

// Bound is what ends a credential. A feed that it makes or is shown must end with it, or a leaked one would go on reading.
type Bound struct {
	// Token is nil if no token of Spur's ends it, and EndsMs is zero if no time but that token's does.
	Token  []byte
	EndsMs int64
}

// Hide marks a described feed as ended, if it could outlast the bound.
func (b Bound) Hide(watch *wire.Watch) {
	isOfOtherToken := b.Token != nil && !bytes.Equal(b.Token, watch.Token)
	mayEndLater := earlier(b.EndsMs, watch.FeedEndsMs) != watch.FeedEndsMs
	watch.FeedEnded = watch.FeedEnded || isOfOtherToken || mayEndLater
}

// boundOf takes a user's token or session. A JWT's end is the gateway's to tell. A provider's session has no bound, since it can make tokens.
func (v *View) boundOf(hash []byte, issuer string, at time.Time) Bound {
	row := v.identity.TokenAt(hash, at)
	switch {
	case row == nil:
		return Bound{}
	case len(row.Parent) == 0:
		return Bound{Token: hash}
	case v.identity.TokenAt(row.Parent, at) != nil:
		return Bound{Token: row.Parent}
	case issuer == "":
		return Bound{EndsMs: row.ExpiresMs} // A JWT has signed it in.
	}
	return Bound{}
}

// earlier takes zero for never.
func earlier(a, b int64) int64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// Txn changes watches within one entry.
type Txn struct {
	View
	entry    *fold.Entry
	identity *identity.Txn
}

// NewTxn returns the Txn of an entry.
func NewTxn(entry *fold.Entry, identity *identity.Txn) *Txn {
	return &Txn{NewView(&entry.Rows.Reader, &identity.View), entry, identity}
}

// Add adds a watch, unless its user has too many. Only here can requests that overlap be counted.
func (t *Txn) Add(c *wire.Watch) *api.Error {
	if !t.entry.Meta.HasFormat(Format) || t.get(c.Id) != nil {
		return fold.ErrUnknownCommand()
	}
	others := t.allOf(c.User)
	own := slices.DeleteFunc(slices.Clone(others), func(other *wire.Watch) bool { return !t.isOwnedBy(other, c.User) })
	if len(own) >= limits.Watches {
		return api.Errorf(api.CodeTooLarge, "Delete some, or join their queries with OR.", "a user may have at most %d watches", limits.Watches)
	}
	for _, other := range others {
		if !slices.Contains(own, other) {
			t.drop(other)
		}
	}
	bound, endsMs := t.boundOfFeed(c), c.FeedEndsMs
	if c.FeedLifeMs != 0 {
		endsMs = max(endsMs, t.entry.Batch.TimeMs+c.FeedLifeMs) // The gateway's clock may be behind.
	}
	watch := &wire.Watch{
		Id: c.Id, User: c.User, Issuer: c.Issuer, Query: c.Query, Token: bound.Token, FeedEndsMs: earlier(endsMs, bound.EndsMs),
		Epoch: t.entry.Meta.Epoch, CreatedMs: t.entry.Batch.TimeMs, Visible: t.entry.Meta.Visible,
	}
	if c.Start != 0 && t.entry.Meta.HasFormat(patch.RecordFormat) {
		watch.Visible, watch.HiddenFrom = c.Start, c.HiddenFrom
	}
	t.entry.Rows.Put(watchKey(c.Id), watch)
	t.entry.Rows.Set(watchesOf(c.User).Raw([]byte(c.Id)), []byte(c.Id))
	return nil
}

// boundOfFeed gives the admin's feed the token that made it or signed its session in, though that has no row.
func (t *Txn) boundOfFeed(c *wire.Watch) Bound {
	if c.User != "" {
		return t.boundOf(c.Token, c.Issuer, time.UnixMilli(t.entry.Batch.TimeMs))
	}
	if parent := t.identity.LiveToken(c.Token).GetParent(); len(parent) > 0 {
		return Bound{Token: parent}
	}
	return Bound{Token: c.Token}
}

// Delete deletes one of a user's watches.
func (t *Txn) Delete(c *wire.DeleteWatch) *api.Error {
	if !t.entry.Meta.HasFormat(Format) {
		return fold.ErrUnknownCommand()
	}
	watch := t.get(c.Id)
	if !t.isOwnedBy(watch, c.User) {
		return ErrNotFound()
	}
	t.drop(watch)
	return nil
}

func (t *Txn) drop(watch *wire.Watch) {
	t.entry.Rows.Delete(watchKey(watch.Id))
	t.entry.Rows.Delete(watchesOf(watch.User).Raw([]byte(watch.Id)))
}

// EndFeeds goes with identity.Txn.RevokeTokens, and ends a user's feeds if that ends all their tokens.
func (t *Txn) EndFeeds(c *wire.RevokeTokens, askedAt uint64) {
	if len(c.Hash) > 0 || c.User == "" {
		return
	}
	for _, watch := range t.allOf(c.User) {
		if !watch.FeedEnded && (askedAt == 0 || watch.Epoch <= askedAt) {
			watch.FeedEnded = true
			t.entry.Rows.Put(watchKey(watch.Id), watch)
		}
	}
}
