package gateway

import (
	"cmp"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/wire"
)

// health is what the catalogs say of themselves and of etcd, which needs neither a leader nor a quorum.
type health struct {
	// catalogs are the addresses of those that have caught up with the log.
	catalogs []string
	etcd     []api.EtcdMember
	// nextEtcd is the one that the log has yet to move to, if any.
	nextEtcd []api.EtcdMember
	answers  []*wire.CatalogHealth
	// gateways are the addresses of those that the leader hears, once it has told.
	gateways []string
}

// memberStates is in order, best first.
var memberStates = []string{api.MemberLeader, api.MemberFollower, api.MemberNoLeader, api.MemberDown}

func stateOf(m *wire.EtcdMember) string {
	switch {
	case m.Leads:
		return api.MemberLeader
	case m.HasLeader:
		return api.MemberFollower
	case m.Answers:
		return api.MemberNoLeader
	}
	return api.MemberDown
}

func healthOf(answers []*wire.CatalogHealth) health {
	h := health{answers: answers}
	var present, next []*wire.EtcdMember
	anyCaughtUp := slices.ContainsFunc(answers, (*wire.CatalogHealth).GetCaughtUp)
	for _, answer := range answers {
		if answer.CaughtUp {
			h.catalogs = append(h.catalogs, answer.Address)
		} else if anyCaughtUp {
			continue // It may still be trying an etcd from which the log has moved.
		}
		present = append(present, answer.Etcd...)
		if !slices.Equal(addressesOf(answer.NextEtcd), addressesOf(answer.Etcd)) {
			next = append(next, answer.NextEtcd...)
		}
	}
	h.etcd, h.nextEtcd = bestStates(present), bestStates(next)
	return h
}

// bestStates gives each member the best state that any catalog saw, since a catalog may itself be cut off.
func bestStates(sightings []*wire.EtcdMember) (members []api.EtcdMember) {
	states := map[string]string{}
	for _, m := range sightings {
		best, seen := cmp.Or(states[m.Address], api.MemberDown), stateOf(m)
		states[m.Address] = memberStates[min(slices.Index(memberStates, best), slices.Index(memberStates, seen))]
	}
	for _, address := range slices.Sorted(maps.Keys(states)) {
		members = append(members, api.EtcdMember{Address: address, State: states[address]})
	}
	return members
}

// voters returns the addresses of the members that are part of a quorum.
func (h health) voters() []string {
	var addresses []string
	for _, m := range h.etcd {
		if m.State == api.MemberLeader || m.State == api.MemberFollower {
			addresses = append(addresses, m.Address)
		}
	}
	return addresses
}

func (h health) isQuorum(members int) bool { return members > len(h.etcd)/2 }

// hopeless reports that too few members answer for an election to end.
func (h health) hopeless() bool {
	answering := 0
	for _, m := range h.etcd {
		if m.State != api.MemberDown {
			answering++
		}
	}
	return len(h.etcd) > 0 && !h.isQuorum(answering)
}

// outage explains why the catalog's leader gave no status.
func (h health) outage() error {
	switch {
	case len(h.etcd) == 0:
		return api.Errorf(api.CodeUnavailable, "Start a catalog, or see its log.", "no catalog answers")
	case !h.isQuorum(len(h.voters())):
		return api.Errorf(api.CodeUnavailable, "Start every member: one that has restarted waits for the others. Stop no more hosts.",
			"etcd has no quorum: %s", api.DescribeEtcd(h.etcd))
	}
	return api.Errorf(api.CodeUnavailable, "Wait, or see the catalogs' logs.", "no catalog leads, though etcd has a quorum: %s", api.DescribeEtcd(h.etcd))
}

// processes lists those that run, but for gateways that are stopping.
func (h health) processes(now *wire.ClusterStatus) (running []api.Process) {
	for _, p := range runningProcesses(now, h.answers) {
		if p.Role != api.RoleGateway || slices.Contains(h.gateways, p.Name) {
			running = append(running, p.Process)
		}
	}
	return running
}

// neededHosts returns the hosts that the cluster can't do without just now.
func (h health) neededHosts(nodes []*wire.NodeStatus, shards []fanout.Holders) []api.NeededHost {
	reasons := map[string][]string{}
	voters := h.voters()
	for host, count := range countByHost(voters) {
		if !h.isQuorum(len(voters) - count) {
			reasons[host] = append(reasons[host], "etcd would lose its quorum")
		}
	}
	for host, count := range countByHost(h.catalogs) {
		if count == len(h.catalogs) {
			reasons[host] = append(reasons[host], "no other host has a catalog")
		}
	}
	for host, count := range countByHost(h.gateways) {
		if count == len(h.gateways) {
			reasons[host] = append(reasons[host], "no other host has a gateway")
		}
	}
	for host, count := range shardsAtStake(nodes, shards) {
		if count > 0 {
			reasons[host] = append(reasons[host], fmt.Sprintf("%s would be missing", english.Plural(count, "shard", "")))
		}
	}
	needed := []api.NeededHost{}
	for _, host := range slices.Sorted(maps.Keys(reasons)) {
		needed = append(needed, api.NeededHost{Host: host, Reason: strings.Join(reasons[host], "; ")})
	}
	return needed
}

// shardsAtStake counts, for each host, the shards that no other host is known to serve. The catalog's reports are up
// to a second old, and the survey doesn't know which replicas are out of date, so the greater number counts.
func shardsAtStake(nodes []*wire.NodeStatus, shards []fanout.Holders) map[string]int {
	reported, surveyed := map[string]int{}, map[string]int{}
	for _, n := range nodes {
		reported[hostOf(n.Node.GetAddress())] += int(n.ServingAlone)
	}
	for _, holders := range shards {
		hosts := countByHost(holders.Answering)
		if len(hosts) > 1 {
			continue
		}
		if len(hosts) == 0 {
			hosts = countByHost(holders.Silent) // Any of them may be the one that is only slow.
		}
		for host := range hosts {
			surveyed[host]++
		}
	}
	for host, count := range surveyed {
		reported[host] = max(reported[host], count)
	}
	return reported
}

func countByHost(addresses []string) map[string]int {
	counts := map[string]int{}
	for _, address := range addresses {
		counts[hostOf(address)]++
	}
	return counts
}

func hostOf(address string) string {
	host, _, _ := net.SplitHostPort(address) // Each process has checked its own.
	return host
}
