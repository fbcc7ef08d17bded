package gateway

import (
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/audit"
	"github.com/spur-search/spur/internal/cluster/auth"
)

// isPastAuditShare reports whether the caller's lines have taken their share of the audit log's disk.
func (c *call) isPastAuditShare() bool {
	if c.trail.log == nil || c.who.Role == auth.Admin {
		return false
	}
	return c.trail.log.SharesTaken(audit.Caller{User: c.who.User, Address: c.who.Address, Pushes: c.who.Role == auth.Pusher}) >= 1
}

// checkAuditShare refuses such a caller. A 429 has no line, and reads nothing.
// They can still end a token, since the share may have been taken by whoever stole that.
func (c *call) checkAuditShare() error {
	if c.trail.action == revokeTokens || !c.isPastAuditShare() {
		return nil
	}
	refusal := api.Errorf(api.CodeRateLimited, "Ask Spur's admin to move old audit logs away, or to free some of their disk.", "your requests have taken their share of the audit log")
	refusal.RetryAfter = time.Minute
	return refusal
}
