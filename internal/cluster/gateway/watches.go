package gateway

import (
	"cmp"
	"net/http"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/auth"
	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/cluster/watch"
	"github.com/spur-search/spur/internal/wire"
)

// watcher serves watches and their feeds.
type watcher struct {
	cfg     *Config
	auth    *auth.Resolver
	metrics *metrics
	writer  *writer
	watches *watch.Service
}

// onlySignedIn lets only users and the admin reach a handler.
func (w *watcher) onlySignedIn(handle func(*call) error) func(*call) error {
	return func(c *call) error {
		switch c.who.Role {
		case auth.Anonymous:
			return api.Errorf(api.CodeUnauthenticated, w.auth.HowToGetToken(), "only those who are signed in have watches")
		case auth.Pusher:
			return identity.ErrPushOnly()
		}
		return handle(c)
	}
}

// originOf returns the beginning of links to Spur.
func (w *watcher) originOf(c *call) string {
	return cmp.Or(w.cfg.PublicURL, c.site())
}

func (w *watcher) addWatch(c *call) error {
	var req api.WatchRequest
	if err := c.decode(&req); err != nil {
		return err
	}
	c.trail.Query = req.Query
	c.endTurn() // It takes one as a search does.
	made, advice, err := w.watches.New(c.r.Context(), c.who, req.Query)
	if err != nil {
		return err
	}
	c.trail.Watch = made.Id
	if _, err := w.writer.write(c, &wire.Command{Kind: &wire.Command_AddWatch{AddWatch: made}}); err != nil {
		return err
	}
	stored, err := w.watches.Get(c.r.Context(), c.who, made.Id)
	if err != nil {
		return api.Errorf(api.CodeUnavailable, "Find it with 'spur watch list'.", "the watch was made, and can't be read back: %v", err)
	}
	answer := w.watches.Describe(stored, w.originOf(c))
	answer.Hint, answer.Suggestion = advice.Hint, advice.Suggestion
	return c.answer(answer)
}

func (w *watcher) listWatches(c *call) error {
	list, err := w.watches.List(c.r.Context(), c.who, w.originOf(c))
	if err != nil {
		return err
	}
	c.trail.found(len(list.Watches))
	return c.answer(list)
}

// ownWatch returns the watch that the path names.
func (w *watcher) ownWatch(c *call) (*wire.Watch, error) {
	found, err := w.watches.Get(c.r.Context(), c.who, c.r.PathValue("id"))
	c.trail.Watch, c.trail.Query = found.GetId(), found.GetQuery()
	return found, err
}

func (w *watcher) deleteWatch(c *call) error {
	found, err := w.ownWatch(c) // Only a watch that exists is worth an entry in the log.
	if err != nil {
		return err
	}
	return w.writer.submit(c, &wire.Command{Kind: &wire.Command_DeleteWatch{DeleteWatch: &wire.DeleteWatch{Id: found.Id, User: found.User}}}, api.Deletion{Deleted: found.Id})
}

func (w *watcher) watchEvents(c *call) error {
	p := c.params()
	req := api.EventsRequest{Cursor: p.Get("cursor"), Limit: p.number("limit"), Newest: p.flag("newest")}
	if err := cmp.Or(p.err, req.Normalize()); err != nil {
		return err
	}
	found, err := w.ownWatch(c)
	if err != nil {
		return err
	}
	c.endTurn() // Each round takes its own.
	events, err := w.watches.Events(c.r.Context(), c.who, found, req)
	if err != nil {
		return err
	}
	w.noteRead(c, events)
	return c.answer(events)
}

func (w *watcher) watchFeed(c *call) error {
	found, owner, err := w.watches.OpenFeed(c.r.Context(), c.r.PathValue("id"), c.r.URL.Query().Get("key"))
	if err != nil {
		return err
	}
	c.become(owner)
	c.trail.Watch, c.trail.Query = found.Id, found.Query
	c.endTurn()
	events, err := w.watches.ReadFeed(c.r.Context(), c.who, found)
	if err != nil {
		return err
	}
	w.noteRead(c, events.Events)
	feed, err := watch.Atom(found, events, w.originOf(c))
	if err != nil {
		return err
	}
	c.w.Header().Set("Referrer-Policy", "no-referrer")
	return c.send(http.StatusOK, watch.FeedType, feed)
}

func (w *watcher) noteRead(c *call, events *api.Events) {
	w.metrics.partial(events.PartialReasons)
	c.trail.found(len(events.Events))
	// A follower asks every few seconds, and would fill its user's share of the audit log with answers that name nothing.
	if len(events.Events)+len(events.PartialReasons)+events.Lag.Repos+events.Stale.Repos == 0 {
		c.trail.action = action{}
	}
}
