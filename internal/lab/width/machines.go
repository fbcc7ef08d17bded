package width

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/lab/local"
	"github.com/spur-search/spur/internal/lab/stages"
	"github.com/spur-search/spur/internal/lab/standin"
	"github.com/spur-search/spur/internal/wire"
)

const (
	zones = 3
	// These bound a program's threads, which would otherwise be as many as this machine's cores.
	gatewayThreads, zoneThreads = 4, 6
)

// Site is a cluster on simulated machines, and what is played on it.
type Site struct {
	Gateways int
	// PerMachine is how many shard processes share a machine.
	PerMachine int
	// PacketCost is how long each packet holds up a gateway.
	PacketCost time.Duration
	// Slowness multiplies the time of all work on the shard machines.
	Slowness float64
	Scenes   []string
	// Ramp has the searches a second in each step of that scene.
	Ramp []float64
}

// TestSite is fitted to a run on 165 virtual machines. It is for three fifths of that run's processes and pushes, since all of them would fill
// 32 real cores. Each gateway and each shard process has as many calls and packets as it had there. See journal/simulated-machines.md.
var TestSite = Site{Gateways: 9, PerMachine: 8, PacketCost: 24 * time.Microsecond, Slowness: 1.25, Scenes: []string{"peak", "ramp", "zone"}, Ramp: []float64{700, 1240}}

var scenes = map[string]func(*site, context.Context, *load.Player) error{
	"peak": (*site).playPeak,
	"ramp": (*site).playRamp,
	"zone": (*site).playZoneLoss,
	overload: func(s *site, ctx context.Context, player *load.Player) error {
		return s.cluster.playOverload(ctx, player, s.cluster.processes)
	},
}

func (s Site) validate(t *Trial) error {
	for _, scene := range s.Scenes {
		if scenes[scene] == nil {
			return fmt.Errorf("there is no scene %q; choose among %q", scene, slices.Sorted(maps.Keys(scenes)))
		}
	}
	switch {
	case s.Gateways < zones || s.Gateways%zones != 0 || s.Gateways > mostGateways:
		return fmt.Errorf("there must be the same number of gateways in each of %d zones, and at most %d", zones, mostGateways)
	case !(s.Slowness > 0):
		return errors.New("the slowness must be above zero")
	case s.PerMachine < 1 || t.Processes < 1 || t.Processes > mostProcesses || t.Processes%(zones*s.PerMachine) != 0:
		return fmt.Errorf("the processes must fill the same number of machines in each of %d zones, and be at most %d", zones, mostProcesses)
	}
	return nil
}

// site is the programs of a Site.
type site struct {
	Site
	cluster *cluster
	// lastZone has the programs that a zone's loss stops.
	lastZone []local.Process
}

// Machines measures real gateways and catalogs, and stand-ins, on simulated machines in three zones.
func Machines(ctx context.Context, t *Trial, config Site) error {
	if err := config.validate(t); err != nil {
		return err
	}
	c, err := newCluster(t, Shape{Gateways: config.Gateways})
	if err != nil {
		return err
	}
	defer c.stop()
	s := &site{Site: config, cluster: c}
	c.startCatalogs()
	for i := range s.Gateways {
		c.startGateway(ctx, i, "env", fmt.Sprint("GOMAXPROCS=", gatewayThreads), "SPUR_ZONE="+zoneName(i*zones/s.Gateways), "nice")
	}
	s.startZones()
	gateways, err := c.connect(c.withRole(roleGateway))
	if err != nil {
		return err
	}
	defer gateways.Close()
	player, _, err := c.prepare(ctx, gateways)
	if err != nil {
		return err
	}
	if err := s.startTenants(ctx); err != nil {
		return err
	}
	t.printHeading()
	for _, scene := range s.Scenes {
		if err := scenes[scene](s, ctx, player); err != nil {
			return err
		}
	}
	return nil
}

func zoneName(index int) string { return fmt.Sprint("zone", index) }

// startZones starts a program for the stand-ins of each zone.
func (s *site) startZones() {
	c := s.cluster
	pool := standin.Pool(c.Processes/s.PerMachine, max(1, s.PerMachine/2), c.Corpus.Seed)
	var hosts [zones]standin.Host
	for i, hardware := range pool {
		zone, machine := i*zones/len(pool), fmt.Sprintf("machine%04d", i)
		host := &hosts[zone]
		if host.Hardware == nil {
			*host = standin.Host{SecretFile: c.path("secret"), Gateways: c.addresses(roleGateway), Hardware: map[string]standin.Hardware{}}
		}
		hardware.Slowness *= s.Slowness
		host.Hardware[machine] = hardware
		for j := range s.PerMachine {
			number := i*s.PerMachine + j
			host.Nodes = append(host.Nodes, &wire.Node{
				Name: fmt.Sprintf("shard%04d", number), Machine: machine, Zone: zoneName(zone), Address: c.address(standInPort + number),
			})
		}
	}
	for _, host := range hosts {
		p := local.Process{Role: roleShard, Name: host.Nodes[0].Zone}
		s.lastZone = []local.Process{c.startChild(p, Child{Host: &host}, "env", fmt.Sprint("GOMAXPROCS=", zoneThreads))}
	}
}

// startTenants puts the gateways and catalogs on simulated machines. The last zone gets a third of the gateways, and the leader.
func (s *site) startTenants(ctx context.Context) error {
	c := s.cluster
	leading, err := leader(ctx, c)
	if err != nil {
		return err
	}
	lost := slices.Concat(c.withRole(roleGateway)[s.survivingGateways():], []local.Process{leading.Process})
	for _, role := range []string{roleGateway, roleCatalog} {
		programs := c.withRole(role)
		for i, hardware := range standin.Pool(len(programs), 1, c.Corpus.Seed) {
			tenant := &Tenant{Program: programs[i], Hardware: hardware, PacketCost: s.PacketCost}
			started := c.startChild(local.Process{Role: roleNetwork, Name: "tenant-" + programs[i].Name}, Child{Tenant: tenant}, "env", "GOMAXPROCS=1")
			if slices.Contains(lost, programs[i]) {
				s.lastZone = append(s.lastZone, started)
			}
		}
	}
	s.lastZone = append(s.lastZone, lost...)
	return c.err
}

func (s *site) survivingGateways() int { return s.Gateways - s.Gateways/zones }

// playPeak also reports where the searches' time went.
func (s *site) playPeak(ctx context.Context, player *load.Player) error {
	c := s.cluster
	var metrics []string
	for _, p := range slices.Concat(c.withRole(roleGateway), c.withRole(roleCatalog)) {
		metrics = append(metrics, p.Metrics)
	}
	var watching sync.WaitGroup
	var unwatched error
	var table bytes.Buffer // Both end at once, and it would mingle with the phase's row.
	watching.Go(func() { unwatched = stages.Report(ctx, &table, metrics, c.Traffic.Duration, false) })
	_, err := c.play(ctx, player, c.Traffic, c.processes, phase{"peak", c.Traffic.Duration})
	watching.Wait()
	_, unwritten := table.WriteTo(c.Progress)
	return errors.Join(err, unwatched, unwritten)
}

func (s *site) playRamp(ctx context.Context, player *load.Player) error {
	c := s.cluster
	traffic := c.Traffic
	for _, searches := range s.Ramp {
		traffic.Searches = searches
		if _, err := c.play(ctx, player, traffic, c.processes, phase{fmt.Sprint("ramp to ", traffic.Searches), traffic.Duration / 2}); err != nil {
			return err
		}
	}
	return nil
}

// playZoneLoss stops the last zone for one phase. Clients use only the other zones' gateways, so that no wait is a client's own.
func (s *site) playZoneLoss(ctx context.Context, player *load.Player) error {
	c, length := s.cluster, s.cluster.Traffic.Duration
	survivors, err := c.connect(c.withRole(roleGateway)[:s.survivingGateways()])
	if err != nil {
		return err
	}
	defer survivors.Close()
	all := player.Cluster
	player.Cluster = survivors
	defer func() { player.Cluster = all }()
	var striking sync.WaitGroup
	var failure error
	striking.Go(func() { failure = s.loseZone(ctx, onset, length) })
	// Requests that are due just before the loss are in flight when it comes.
	_, err = c.play(ctx, player, c.Traffic, c.processes,
		phase{"before the loss", onset - time.Second}, phase{"zone going", onset}, phase{"zone lost", max(length-onset, 0) + time.Second},
		phase{"zone back", length / 2}, phase{"afterwards", length / 2})
	striking.Wait()
	return errors.Join(err, failure)
}

func (s *site) loseZone(ctx context.Context, after, length time.Duration) (err error) {
	wait.Sleep(ctx, after)
	for _, p := range s.lastZone {
		err = errors.Join(err, p.Pause())
	}
	// A tenant may have been waking its program just then.
	wait.Sleep(ctx, chargeEvery)
	for _, p := range s.lastZone {
		err = errors.Join(err, p.Pause())
	}
	wait.Sleep(ctx, length)
	for _, p := range s.lastZone {
		err = errors.Join(err, p.Resume())
	}
	return err
}
