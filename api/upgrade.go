package api

import (
	"fmt"
	"strings"
	"time"
)

// Upgrade is one that has begun: some process runs a release with a later format than the cluster's.
type Upgrade struct {
	// Format is what finishing it would raise the cluster's to.
	Format int `json:"format"`
	// Waiting lists the running processes that aren't known to have such a release. It can be finished once there are none.
	Waiting []Process `json:"waiting"`
}

// Process is one running role.
type Process struct {
	// Role is etcd, catalog, gateway or shard. Name is a shard process's name, and any other's address.
	Role string `json:"role"`
	Name string `json:"name"`
	// Version is empty if it has yet to be heard.
	Version string `json:"version"`
	// Host is that of its address.
	Host string `json:"host"`
	// Started is by its own clock. It is zero if the process, or for a shard process the catalog's leader, is of a release that doesn't tell.
	Started time.Time `json:"started,omitzero"`
}

// The roles of a Process.
const (
	RoleEtcd    = "etcd"
	RoleCatalog = "catalog"
	RoleGateway = "gateway"
	RoleShard   = "shard"
)

// String says what the upgrade waits for.
func (u *Upgrade) String() string {
	if len(u.Waiting) == 0 {
		return "every running process has the new release; run `spur upgrade finish`, after which there is no way back"
	}
	const shown = 5
	var names []string
	for _, p := range u.Waiting[:min(shown, len(u.Waiting))] {
		names = append(names, p.Role+" "+p.Name)
	}
	if len(u.Waiting) > shown {
		names = append(names, fmt.Sprintf("and %d more", len(u.Waiting)-shown))
	}
	return "the old release still runs in " + strings.Join(names, ", ")
}

// FinishedUpgrade is the answer to POST /api/v1/upgrade/finish.
type FinishedUpgrade struct {
	// Format is the cluster's. Raised is false if there was nothing to finish.
	Format int  `json:"format"`
	Raised bool `json:"raised"`
}
