package gateway

import (
	"context"
	"strconv"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/caller"
	"github.com/spur-search/spur/internal/wire"
)

// write sends one command to the catalog, and returns once it holds for every later request.
func (s *Server) write(c *call, command *wire.Command) (*wire.Result, error) {
	if size := command.SizeVT(); size > limits.CommandBytes {
		return nil, api.Errorf(api.CodeTooLarge, "Use shorter or fewer names, or group them in teams.",
			"the names take %d KiB, but may take at most %d KiB", size>>10, limits.CommandBytes>>10)
	}
	ctx, cancel := c.briefly()
	defer cancel()
	command.ByToken = c.caller.GetTokenHash()
	result, err := caller.Write(ctx, s.cfg.Catalog, command, func(context.Context) error { return s.confirmAdmin(c) })
	if err != nil {
		return nil, err
	}
	c.changed = true
	return result, nil
}

// submit is write, with an answer that is known beforehand.
func (s *Server) submit(c *call, command *wire.Command, answer any) error {
	if _, err := s.write(c, command); err != nil {
		return err
	}
	return c.answer(answer)
}

// change writes something that has a version, if the request's precondition holds.
func (s *Server) change(c *call, command *wire.Command) (err error) {
	if command.Precondition, err = c.precondition(); err != nil {
		return err
	}
	result, err := s.write(c, command)
	if err != nil {
		return err
	}
	answer := api.Change{Version: formatVersion(result.Version)}
	if result.PushNumber != 0 {
		ctx, cancel := context.WithTimeout(c.r.Context(), limits.GrantWaitTime)
		defer cancel()
		// The change has landed, so nothing that goes wrong here may turn the answer into an error.
		_, err := s.cfg.Catalog.AwaitPush(ctx, &wire.AwaitPushRequest{Repo: result.Repo, PushNumber: result.PushNumber})
		answer.Pending = err != nil && !api.HasCode(err, api.CodeNotFound)
	}
	c.setETag(answer.Version)
	return c.answer(answer)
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
