package api

import (
	"fmt"
	"time"
)

const (
	// PassHeader makes a write part of a pass of copying permissions. It gets CodeChanged once a later pass has begun.
	PassHeader = "Spur-Pass"
	// DefaultPermissionsTTL lets five passes in a row fail, at one in ten minutes.
	DefaultPermissionsTTL = time.Hour
	// MinPermissionsTTL outlasts the election of a leader.
	MinPermissionsTTL = 30 * time.Second
	// MaxPermissionsTTL outlasts a sync that stops before a long weekend.
	MaxPermissionsTTL = 7 * 24 * time.Hour
)

// PassRequest is the body of POST /api/v1/permissions/begin.
type PassRequest struct {
	// Host is the code host's URL. If users sign in there, it must be the gateway's --sign-in-url.
	Host string `json:"host,omitempty"`
	// Linked says that users are named by their subjects at an OIDC provider, and not by the host's ids.
	Linked bool `json:"linked,omitzero"`
	// Share names one of several syncs that divide the host. Each has passes and a lease of its own.
	Share string `json:"share,omitempty"`
	// TTLSeconds is how long after this beginning the host's users may read, if the pass finishes.
	TTLSeconds float64 `json:"ttl_seconds,omitzero"`
}

// Pass is the answer of POST /api/v1/permissions/begin and of POST /api/v1/permissions/finish.
type Pass struct {
	// Pass is its number, for PassHeader.
	Pass string `json:"pass"`
}

// Lease says for how long the permissions that were copied from a code host still count.
type Lease struct {
	Host string `json:"host"`
	// Issuer is the provider whose users they are for.
	Issuer string `json:"issuer"`
	// Share is empty for a cluster's only sync.
	Share string `json:"share,omitempty"`
	// Pass is the newest that has begun.
	Pass string `json:"pass"`
	// CopiedAt is the beginning of the last pass that finished.
	CopiedAt   time.Time `json:"copied_at"`
	TTLSeconds float64   `json:"ttl_seconds"`
	// SecondsLeft is 0 once the host's users get CodeUnavailable.
	SecondsLeft float64 `json:"seconds_left"`
}

// HasEnded reports that the host's users can't read.
func (l Lease) HasEnded() bool { return l.SecondsLeft <= 0 }

// String says in one line how the lease stands.
func (l Lease) String() string {
	copied := fmt.Sprintf("copied from %s at %s", l.Host, l.CopiedAt.Format(time.RFC3339))
	if l.Share != "" {
		copied += " by the share " + l.Share
	}
	if l.HasEnded() {
		return copied + "; the lease has ended, so its users read nothing until 'spur sync --permissions' finishes a pass"
	}
	return fmt.Sprintf("%s; the lease ends in %s", copied, time.Duration(l.SecondsLeft)*time.Second)
}

// Permissions is the answer of GET and DELETE /api/v1/permissions.
type Permissions struct {
	// Copied says that a sync keeps the roster. Otherwise the admin does, and there is no Lease.
	Copied bool `json:"copied"`
	// With Shares, Lease is the one of them of which the most has passed.
	Lease  Lease   `json:"lease,omitzero"`
	Shares []Lease `json:"shares,omitempty"`
}

// LeaseOf returns that of a share, or with "", of the only sync. If there is none, it has ended.
func (p *Permissions) LeaseOf(share string) Lease {
	for _, lease := range append([]Lease{p.Lease}, p.Shares...) {
		if lease.Share == share {
			return lease
		}
	}
	return Lease{}
}
