package gateway

import (
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/audit"
	"github.com/spur-search/spur/internal/cluster/auth"
)

// checkAuditShare refuses a caller whose lines have taken their share of the audit log's disk. A 429 has no line, and reads nothing.
func (c *call) checkAuditShare() error {
	if c.trail.log == nil || c.who.Role == auth.Admin {
		return nil
	}
	allowed := 1.0
	if c.trail.action.name == "revoke_tokens" {
		allowed = 1.5 // The share may have been taken by whoever stole the token.
	}
	if c.trail.log.SharesTaken(audit.Caller{User: c.who.User, Address: c.who.Address, Pushes: c.who.Role == auth.Pusher}) < allowed {
		return nil
	}
	refusal := api.Errorf(api.CodeRateLimited, "Ask Spur's admin to move old audit logs away, or to free some of their disk.", "your requests have taken their share of the audit log")
	refusal.RetryAfter = time.Minute
	return refusal
}
