package gateway

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/auth"
	"github.com/spur-search/spur/internal/cluster/caller"
	"github.com/spur-search/spur/internal/wire"
)

// A write that has taken slowWrite is waiting, for shards or for a leader. It then gives up its place, or a removal would wait behind grants.
const slowWrite = 100 * time.Millisecond

// writer submits the commands of requests to the catalog, in their callers' names.
type writer struct {
	cfg  *Config
	auth *auth.Resolver
}

// write sends one command to the catalog, and returns once it holds for every later request.
func (w *writer) write(c *call, command *wire.Command) (*wire.Result, error) {
	return w.writeAfter(c, command, context.Context.Err)
}

// writeAfter is write, with a step before each attempt. What that step reads of the command's target still holds when the command lands.
func (w *writer) writeAfter(c *call, command *wire.Command, prepare func(context.Context) error) (*wire.Result, error) {
	pass, err := c.pass()
	if err := cmp.Or(err, checkSize(command)); err != nil {
		return nil, err
	}
	command.Pass = pass
	if c.account.Writes() {
		defer time.AfterFunc(slowWrite, c.endTurn).Stop()
	}
	command.ByToken = c.who.Credentials().GetTokenHash()
	// A token can end itself while its user is off the roster, or it would work again on their return.
	if bytes.Equal(command.ByToken, command.GetRevokeTokens().GetHash()) {
		command.ByToken = nil
	}
	ctx, cancel := c.briefly()
	defer cancel()
	result, err := caller.Write(ctx, w.cfg.Catalog, command, func(ctx context.Context) error { return cmp.Or(prepare(ctx), w.auth.ConfirmAdmin(c.who)) })
	if err != nil {
		c.noteFailedWrite(err)
		return nil, err
	}
	c.changed = true
	return result, nil
}

// noteFailedWrite goes by the API's rule that only a 4xx is sure to have changed nothing.
func (c *call) noteFailedWrite(err error) {
	if c.refusalOf(err).Status() >= http.StatusInternalServerError {
		c.mayHaveChanged = true
	}
}

func checkSize(command *wire.Command) error {
	if size := command.SizeVT(); size > limits.CommandBytes {
		return api.Errorf(api.CodeTooLarge, "Use shorter or fewer names, or group them in teams.",
			"the names take %d KiB, but may take at most %d KiB", size>>10, limits.CommandBytes>>10)
	}
	return nil
}

// submit is write, with an answer that is known beforehand.
func (w *writer) submit(c *call, command *wire.Command, answer any) error {
	if _, err := w.write(c, command); err != nil {
		return err
	}
	return c.answer(answer)
}

// change writes something that has a version, if the request's precondition holds.
func (w *writer) change(c *call, command *wire.Command) error {
	return w.changeAfter(c, command, context.Context.Err)
}

// changeAfter is to change as writeAfter is to write.
func (w *writer) changeAfter(c *call, command *wire.Command, prepare func(context.Context) error) (err error) {
	if command.Precondition, err = c.precondition(); err != nil {
		return err
	}
	result, err := w.writeAfter(c, command, prepare)
	if err != nil {
		return err
	}
	answer := api.Change{Version: formatVersion(result.Version), Pending: result.ReadersWait || w.newReadersStillWait(c, result)}
	c.setETag(answer.Version)
	return c.answer(answer)
}

// newReadersStillWait gives the pushes that a change's new readers wait for some time to become searchable.
// The change has landed, so nothing that goes wrong here may turn the answer into an error.
func (w *writer) newReadersStillWait(c *call, result *wire.Result) (pending bool) {
	c.endTurn()
	pushes := result.Awaited
	if slices.ContainsFunc(pushes, (*wire.AwaitedPush).GetPostponed) {
		return true // The change may be a removal too, which mustn't be slowed for nothing.
	}
	if result.PushNumber != 0 {
		pushes = append(pushes, &wire.AwaitedPush{Repo: result.Repo, PushNumber: result.PushNumber})
	}
	ctx, cancel := context.WithTimeout(c.r.Context(), limits.GrantWaitTime)
	defer cancel()
	for _, push := range pushes {
		if ctx.Err() != nil {
			return true
		}
		_, err := w.cfg.Catalog.AwaitPush(ctx, &wire.AwaitPushRequest{Repo: push.Repo, PushNumber: push.PushNumber, Accepted: result.Epoch})
		pending = pending || err != nil && !api.HasCode(err, api.CodeNotFound)
	}
	return pending
}

func formatVersion(version uint64) string { return strconv.FormatUint(version, 10) }

func (c *call) setETag(version string) { c.w.Header().Set("ETag", `"`+version+`"`) }

// precondition reads If-Match and If-None-Match. It refuses what it can't honour, since a write must not go ahead unguarded.
func (c *call) precondition() (*wire.Precondition, error) {
	required := &wire.Precondition{}
	for _, value := range c.r.Header.Values("If-None-Match") {
		if value != "*" {
			return nil, api.Errorf(api.CodeInvalidRequest, "Send * to write only what doesn't exist, or use If-Match.", "If-None-Match is %.80q", value)
		}
		required.Absent = true
	}
	for _, value := range c.r.Header.Values("If-Match") {
		required.Exists = true
		if value == "*" {
			continue
		}
		for tag := range strings.SplitSeq(value, ",") {
			// A proxy that compresses answers marks their tags as weak. The version is exact all the same.
			digits := strings.Trim(strings.TrimPrefix(strings.TrimSpace(tag), "W/"), `"`)
			version, err := strconv.ParseUint(digits, 10, 64)
			if err != nil {
				return nil, api.Errorf(api.CodeChanged, "Read it again, and send that answer's ETag.", "%.80q is not its version", tag)
			}
			required.Versions = append(required.Versions, version)
		}
	}
	return required, nil
}
