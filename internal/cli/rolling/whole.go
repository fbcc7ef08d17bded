package rolling

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/spur-search/spur/api"
)

func (r *Restart) whyNotReady(s *api.Status, back []string) error {
	return cmp.Or(r.whyNotBack(s, back), r.whyNotWhole(s))
}

// whyNotBack returns nil once every process of some hosts has been restarted, and their shard processes serve.
func (r *Restart) whyNotBack(s *api.Status, hosts []string) error {
	due := r.due(s)
	for _, host := range hosts {
		p, isDue := due[host]
		switch {
		case isDue && r.Version != "":
			return fmt.Errorf("the %s process %s has the version %q, and not %q", p.Role, p.Name, p.Version, r.Version)
		case isDue:
			return fmt.Errorf("the %s process %s hasn't been restarted", p.Role, p.Name)
		}
	}
	for _, m := range s.Machines {
		// A process that is down and has no replicas may have been taken off its host on purpose.
		if !m.IsWell() && m.Shards > 0 && slices.Contains(hosts, hostOf(m.Address)) {
			return describeUnwell(m)
		}
	}
	return nil
}

// whyNotWhole returns nil if the cluster has all its redundancy, and so any batch may stop.
func (r *Restart) whyNotWhole(s *api.Status) error {
	for _, member := range s.Etcd {
		// The needed hosts guard the quorum.
		if member.State != api.MemberLeader && member.State != api.MemberFollower && !slices.Contains(r.Skip, hostOf(member.Address)) {
			return fmt.Errorf("etcd lacks a member: %s", api.DescribeEtcd(s.Etcd))
		}
	}
	if err := r.whoIsAbsent(s); err != nil {
		return err
	}
	if s.Shards.Replicated < s.Shards.Total {
		err := fmt.Errorf("only %d of %d shards are fully replicated", s.Shards.Replicated, s.Shards.Total)
		if i := slices.IndexFunc(s.Machines, func(m api.Machine) bool { return !m.IsWell() && m.Shards > 0 }); i >= 0 {
			return fmt.Errorf("%w: %w", err, describeUnwell(s.Machines[i]))
		}
		return err
	}
	for _, needed := range s.NeededHosts {
		if !slices.Contains(r.Skip, needed.Host) {
			return fmt.Errorf("%s can't be stopped: %s", needed.Host, needed.Reason)
		}
	}
	return nil
}

// whoIsAbsent returns nil if every host that has had a catalog, a gateway or a shard process still has one.
// So a release that doesn't start halts the restart, even once the first batch's replicas have been rebuilt elsewhere.
func (r *Restart) whoIsAbsent(s *api.Status) error {
	running := postsOf(s.Processes)
	for _, p := range r.record.Processes {
		isAbsent := !running[postOf(p)]
		switch {
		case slices.Contains(r.Skip, p.Host):
		case p.Role == api.RoleCatalog && !slices.ContainsFunc(s.Catalogs, func(address string) bool { return hostOf(address) == p.Host }):
			return fmt.Errorf("the catalog on %s is down, or has yet to catch up", p.Host)
		case p.Role == api.RoleShard && isAbsent:
			return fmt.Errorf("the shard processes on %s are down", p.Host)
		case p.Role == api.RoleGateway && isAbsent:
			return fmt.Errorf("the gateway on %s is down", p.Host)
		}
	}
	return nil
}

func describeUnwell(m api.Machine) error {
	switch {
	case !m.Up:
		return fmt.Errorf("the shard process %s is down", m.Name)
	case m.Unreachable:
		return fmt.Errorf("gateways can't call the shard process %s", m.Name)
	}
	return fmt.Errorf("the shard process %s serves %d of its %d replicas", m.Name, m.Serving, m.Shards)
}
