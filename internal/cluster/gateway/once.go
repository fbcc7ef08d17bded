package gateway

import (
	"cmp"
	"context"
	"math"

	"github.com/spur-search/spur/internal/cluster/auth"
	"github.com/spur-search/spur/internal/wire"
)

// addTokenCommand lets the leader date the row anew, in case this gateway's clock is behind.
func addTokenCommand(row *wire.AddToken) *wire.Command {
	row.LatestEndMs = cmp.Or(row.LatestEndMs, math.MaxInt64)
	return &wire.Command{Kind: &wire.Command_AddToken{AddToken: row}}
}

// addOnce adds a session or a token, unless the code has given one. Uses that overlap all find it unused, so their commands
// have one id, and the log runs only the first. It keeps that id as long as a snapshot, which outlasts a write.
func (a *accounts) addOnce(c *call, code *auth.SingleUse, row *wire.AddToken) error {
	add := addTokenCommand(row)
	add.Id = code.Mark[:]
	if _, err := a.writer.writeAfter(c, add, func(ctx context.Context) error { return a.auth.CheckUnused(ctx, code) }); err != nil {
		return err
	}
	added, err := a.auth.Works(c.r.Context(), auth.TokenHash(row.Hash))
	if err != nil {
		return err
	}
	if !added {
		return code.Refusal
	}
	_, err = a.writer.write(c, addTokenCommand(code.Row(row.User)))
	return err
}
