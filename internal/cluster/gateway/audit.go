package gateway

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/audit"
	"github.com/spur-search/spur/internal/cluster/auth"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/wire"
)

// auditedText is the characters that the log keeps of a query or a path, so that a refused request makes no long line.
const auditedText = 8192

// action is what the audit log calls a route.
type action struct {
	name string
	// discloses says that the answer holds code, names or a secret.
	discloses bool
}

// actions has the routes of which every request is recorded. Of the others, only a 401 or a 403 is.
var actions = map[string]action{
	"GET /api/v1/search":                 {"search", true},
	"POST /api/v1/search":                {"search", true},
	"GET /api/v1/export":                 {"export", true},
	"POST /api/v1/export":                {"export", true},
	"GET /api/v1/count":                  {"count", true},
	"POST /api/v1/count":                 {"count", true},
	"GET /api/v1/file":                   {"read_file", true},
	"GET /api/v1/tree":                   {"list_folder", true},
	"GET /api/v1/outline":                {"outline", true},
	"GET /api/v1/definitions":            {"definitions", true},
	"GET /api/v1/readable":               {"list_repos", true},
	"GET /api/v1/refs":                   {"list_refs", true},
	"GET /api/v1/watches":                {"list_watches", true},
	"POST /api/v1/watches":               {"create_watch", true},
	"DELETE /api/v1/watches/{id}":        {"delete_watch", false},
	"GET /api/v1/watches/{id}/events":    {"read_watch", true},
	"GET /api/v1/watches/{id}/feed":      {"read_feed", true},
	"POST /api/v1/session":               {"sign_in", true},
	"POST /api/v1/tokens":                {"create_token", true},
	"POST /api/v1/me/tokens":             {"create_token", true},
	"POST /oauth/token":                  {"create_token", true},
	"DELETE /api/v1/me/tokens":           revokeTokens,
	"DELETE /api/v1/session":             {"sign_out", false},
	"DELETE /api/v1/tokens":              revokeTokens,
	"PUT /api/v1/repos/{name...}":        {"set_repo", false},
	"PATCH /api/v1/repos/{name...}":      {"set_repo", false},
	"DELETE /api/v1/repos/{name...}":     {"delete_repo", false},
	"PUT /api/v1/teams/{name...}":        {"set_team", false},
	"PATCH /api/v1/teams/{name...}":      {"set_team", false},
	"PATCH /api/v1/cluster":              {"resize", false},
	"POST /api/v1/cluster/weights":       {"weigh", false},
	"PUT /api/v1/cluster/hold":           {"hold_moves", false},
	"POST /api/v1/machines/{name}/drain": {"drain", false},
	"POST /api/v1/upgrade/finish":        {"finish_upgrade", false},
	"POST /api/v1/etcd/move":             {"move_etcd", false},
	"DELETE /api/v1/permissions":         {"reset_permissions", false},
	"GET /api/v1/repos/{name...}":        showRepo,
}

var (
	showRepo     = action{"show_repo", true}
	revokeTokens = action{"revoke_tokens", false}
	// takeOver is a push that may replace a repository's source.
	takeOver = action{"take_over", false}
)

// trail is a request's part in the audit log.
//
// Nothing is disclosed unrecorded: such an answer's line is written before its first byte, and if that fails the caller gets
// 503 instead. Most answers are whole by then, and have one line. One that is streamed has a line that says "begun", and
// another at its end. A change is recorded after it has landed, and stands even if its line can't be written, since a full
// disk mustn't keep the admin from locking someone out.
type trail struct {
	audit.Detail
	// log is nil if the gateway keeps none.
	log    *audit.Log
	action action
	// newToken is the hash of the token or the session that the request has made, if any.
	newToken []byte
	// begun says that the request has had a line, and whole that it needs no other.
	begun, whole bool
}

// outcomeBegun is that of a streamed answer's first line.
const outcomeBegun = "begun"

func (c *call) auditEntry(status int, outcome string) *audit.Entry {
	entry := &audit.Entry{
		Time: time.Now().UTC(), Request: cmp.Or(c.outer, c).id, Action: c.trail.action.name, Status: status, Outcome: outcome,
		User: c.who.User, Admin: c.who.Role == auth.Admin, Pushes: c.who.Role == auth.Pusher,
		Address: c.who.Address, MCP: c.outer != nil && c.outer.r.URL.Path == mcpPath, Detail: c.trail.Detail,
	}
	if c.who.Token != (auth.TokenHash{}) && c.who.Proof != auth.ByAdminToken && c.who.Role != auth.Unknown {
		entry.TokenID = hex.EncodeToString(c.who.Token[:])
	}
	entry.Name = c.r.PathValue("name")
	shorten(entry, auditedText)
	return entry
}

func shorten(entry *audit.Entry, characters int) {
	for _, text := range []*string{&entry.Query, &entry.Repo, &entry.Path, &entry.Name} {
		*text = fmt.Sprintf("%.*s", characters, *text)
	}
}

// Strangers get so many lines at once, with so many characters of each text, and then one line a second.
const strangersBurst, strangersText = 1000, 255

// strangersLines bounds the lines of requests that are no known caller's, and that read and changed nothing. Anyone can send
// those, even where a sign-in is required, and a full disk would stop everyone's reads. A caller past their share counts as unknown.
type strangersLines struct {
	limiter *rate.Limiter
	skipped atomic.Int64
}

// admit reports whether such an entry gets a line, and if so makes it ready for that.
func (l *strangersLines) admit(entry *audit.Entry) bool {
	if !l.limiter.Allow() {
		l.skipped.Add(1)
		return false
	}
	shorten(entry, strangersText)
	entry.Skipped = l.skipped.Swap(0)
	return true
}

// commonHeaders are those that newCall gives every answer.
var commonHeaders = []string{"X-Request-Id", "X-Content-Type-Options", "Cache-Control"}

// recordDisclosure comes before the first byte of a successful answer, which must not be sent if it fails.
func (c *call) recordDisclosure(outcome string) error {
	if c.trail.log == nil || !c.trail.action.discloses || c.written {
		return nil
	}
	err := c.checkAuditShare() // Many requests may have passed the door before any had a line.
	if err == nil {
		err = c.writeDisclosure(outcome)
	}
	if err != nil {
		// The answer's headers may hold a cookie or a commit.
		maps.DeleteFunc(c.w.Header(), func(name string, _ []string) bool { return !slices.Contains(commonHeaders, name) })
	}
	return err
}

func (c *call) writeDisclosure(outcome string) error {
	if err := c.trail.log.Write(c.auditEntry(http.StatusOK, outcome)); err != nil {
		// Clients read a repository's settings before they push or remove a reader, so that must work while the log doesn't.
		if c.trail.action == showRepo && c.who.Writes() {
			return nil
		}
		return fmt.Errorf("%w: %w", api.Errorf(api.CodeUnavailable, "Tell Spur's admin.", "the audit log can't be written"), err)
	}
	c.trail.begun, c.trail.whole = true, outcome == outcomeOK
	return nil
}

// recordEnd writes a request's last line, unless it has had that or needs none.
func (s *Server) recordEnd(c *call, route route, outcome string, err error) {
	if c.trail.log == nil || c.trail.whole {
		return
	}
	status := http.StatusOK
	if err != nil {
		status = c.refusalOf(err).Status()
	}
	denied := status == http.StatusUnauthorized || status == http.StatusForbidden
	// A flood's requests that got no turn would only fill the disk.
	if status == http.StatusTooManyRequests && !c.trail.begun || c.trail.action.name == "" && !denied {
		return
	}
	entry := c.auditEntry(status, outcome)
	entry.Action = cmp.Or(entry.Action, route.pattern)
	entry.Landed = err != nil && c.changed && c.trail.newToken == nil
	entry.MayHaveLanded = c.mayHaveChanged && !c.changed
	byStranger, didNothing := entry.User == "" && !entry.Admin, !c.trail.begun && !c.changed
	if didNothing && (byStranger || c.isPastAuditShare()) {
		admitted := s.strangers.admit(entry)
		if !admitted {
			return
		}
	}
	if err := c.trail.log.Write(entry); err != nil && (c.changed || c.mayHaveChanged) {
		s.cfg.Log.Error("a change is missing from the audit log", "request", c.id, "action", entry.Action, "name", entry.Name, "confirmed", c.changed, "error", err)
	}
}

func (t *trail) found(results int) { t.Results = new(int64(results)) }

func (t *trail) made(row *wire.AddToken) {
	t.Token = &audit.Token{ID: hex.EncodeToString(row.Hash), User: row.User, Push: row.PushOwners}
	t.newToken = row.Hash
}

// takeTokenBack ends a token that was made for a request which then failed, as when its line couldn't be written.
func (w *writer) takeTokenBack(c *call) {
	if c.trail.newToken == nil || !c.changed || c.written {
		return
	}
	if _, err := w.write(c, &wire.Command{Kind: &wire.Command_RevokeTokens{RevokeTokens: &wire.RevokeTokens{Hash: c.trail.newToken}}}); err != nil {
		w.cfg.Log.Warn("a token that nobody was given stays until it expires", "request", c.id, "error", err)
	}
}

// auditedReaders spells stored readers as the API does.
func auditedReaders(stored []string) []string {
	return replaceReader(slices.Clone(stored), identity.SignedIn, api.SignedIn)
}

func auditedHistory(setting wire.HistorySetting) string {
	if setting == wire.HistorySetting_HISTORY_OFF {
		return ""
	}
	return string(historySettings[setting])
}

// noteAccess returns a step for writeAfter, which notes who reads a repository before and after a change.
func (s *Server) noteAccess(c *call, set *wire.SetRepo) func(context.Context) error {
	if c.trail.log == nil {
		return context.Context.Err
	}
	c.trail.NewName = set.GetNewName()
	return func(ctx context.Context) error {
		found, err := s.cfg.Catalog.GetRepo(ctx, &wire.GetRepoRequest{Credentials: &wire.Credentials{Admin: true}, Name: set.Name})
		if err != nil {
			return err
		}
		access := audit.Access{Public: found.Repo.GetPublic(), Readers: auditedReaders(found.Repo.GetReaders()), History: auditedHistory(found.Repo.GetHistory())}
		c.trail.Before = nil
		if found.Repo != nil {
			c.trail.Before = new(access)
		}
		if set.Public != nil {
			access.Public = *set.Public
		}
		if set.Readers != nil {
			access.Readers = auditedReaders(set.Readers.Principals)
		}
		if set.History != nil {
			access.History = auditedHistory(*set.History)
		}
		c.trail.After = &access
		return nil
	}
}

// noteMembers is noteAccess for the replacement of a team by some sorted members.
func (s *Server) noteMembers(c *call, name string, members []string) (func(context.Context) error, error) {
	if c.trail.log == nil {
		return context.Context.Err, nil
	}
	return func(ctx context.Context) error {
		found, err := s.cfg.Catalog.GetTeam(ctx, &wire.GetTeamRequest{Name: name})
		if err != nil {
			return err
		}
		before := found.Team.GetMembers()
		c.trail.Added, c.trail.Removed = fold.Without(members, before), fold.Without(before, members)
		return nil
	}, s.door.takeTeamRoom(c)
}
