package gateway

import (
	"cmp"
	"regexp"
	"strconv"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/copied"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/auth"
	"github.com/spur-search/spur/internal/wire"
)

// leaseRetryAfter keeps clients from waiting for an ended lease, as they would for an election.
const leaseRetryAfter = time.Minute

// accountName matches the names that a sign-in can give.
var accountName = regexp.MustCompile(`^` + api.HostUserPrefix + `([1-9][0-9]*|oidc:.+)$`)

// checkAccounts refuses names on the roster that no one can sign in as. Any that an earlier release took can still be removed.
func checkAccounts(team string, joining []string) error {
	if team != api.RosterTeam {
		return nil
	}
	for _, user := range joining {
		if !accountName.MatchString(user) {
			return api.Errorf(api.CodeInvalidRequest, "Write host:ID with the account's number on the code host, such as host:17, or host:oidc:SUBJECT.",
				"no one can sign in as %.80q", user)
		}
	}
	return nil
}

func (s *Server) beginPass(c *call) error {
	var req api.PassRequest
	if err := c.decode(&req); err != nil {
		return err
	}
	seconds := cmp.Or(req.TTLSeconds, api.DefaultPermissionsTTL.Seconds())
	if seconds < api.MinPermissionsTTL.Seconds() || seconds > api.MaxPermissionsTTL.Seconds() {
		return api.Errorf(api.CodeInvalidRequest, "Leave it out for one hour.",
			"ttl_seconds must be between %.0f and %.0f", api.MinPermissionsTTL.Seconds(), api.MaxPermissionsTTL.Seconds())
	}
	issuer, err := s.auth.IssuerOf(req)
	if err := cmp.Or(limits.CheckSource(req.Host), err); err != nil {
		return err
	}
	if err := copied.CheckShare(req.Share); err != nil && req.Share != "" {
		return err
	}
	begin := &wire.BeginPass{Share: req.Share, Host: auth.PlainURL(req.Host), Issuer: issuer, TtlMs: int64(1000 * seconds)}
	result, err := s.writer.write(c, &wire.Command{Kind: &wire.Command_BeginPass{BeginPass: begin}})
	if err != nil {
		return err
	}
	return c.answer(api.Pass{Pass: formatVersion(result.Version)})
}

func (s *Server) finishPass(c *call) error {
	pass := c.r.Header.Get(api.PassHeader)
	if pass == "" {
		return api.Errorf(api.CodeInvalidRequest, "Send the number that permissions/begin gave.", "the header %s is missing", api.PassHeader)
	}
	return s.writer.submit(c, &wire.Command{Kind: &wire.Command_FinishPass{FinishPass: &wire.FinishPass{}}}, api.Pass{Pass: pass})
}

// pass returns the number of the pass that a write belongs to, or 0. It refuses a header that it can't honour, since the write would go ahead unguarded.
func (c *call) pass() (uint64, error) {
	values := c.r.Header.Values(api.PassHeader)
	if len(values) == 0 {
		return 0, nil
	}
	number, err := strconv.ParseUint(values[0], 10, 64)
	if err != nil || number == 0 || len(values) > 1 {
		return 0, api.Errorf(api.CodeInvalidRequest, "Send the one number that permissions/begin gave.", "%s is %.80q", api.PassHeader, values[0])
	}
	return number, nil
}

func (s *Server) getPermissions(c *call) error {
	ctx, cancel := c.briefly()
	defer cancel()
	status, err := s.cfg.Catalog.Status(ctx, &wire.Empty{})
	if err != nil {
		return err
	}
	lease := status.Mirrors.GetLease()
	answer := api.Permissions{Copied: lease != nil, Lease: describeLease(lease)}
	for _, share := range lease.GetShares() {
		answer.Shares = append(answer.Shares, describeLease(share))
	}
	return c.answer(answer)
}

func describeLease(status *wire.LeaseStatus) api.Lease {
	if status == nil {
		return api.Lease{}
	}
	known := status.Permissions
	return api.Lease{
		Host: known.Host, Issuer: known.Issuer, Share: status.Share, Pass: formatVersion(known.Newest.Number), CopiedAt: fromMillis(known.Lease.BeganMs),
		TTLSeconds: float64(known.Lease.TtlMs) / 1000, SecondsLeft: float64(status.LeftMs) / 1000,
	}
}

// leaseUsed is the part of the lease that has passed, or 0 if there is none.
func leaseUsed(status *wire.ClusterStatus) float64 {
	lease := status.Mirrors.GetLease()
	if lease == nil {
		return 0
	}
	return 1 - float64(lease.LeftMs)/float64(lease.Permissions.Lease.TtlMs)
}
