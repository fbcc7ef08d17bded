package width

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/lab/local"
	"github.com/spur-search/spur/internal/lab/standin"
)

// Shape is the gateways of a trial with stand-ins, and what befalls the cluster.
type Shape struct {
	Gateways, GatewayCores int
	// PacketCost is what each packet takes of a gateway's cores, besides the gateway's own work.
	PacketCost time.Duration
	// Fault is one of Faults, or empty.
	Fault string
}

// Standard is the shape that collapses as eight real gateways did. Figures are comparable only while it stays as it is: see journal/width-benchmark.md.
var Standard = Shape{Gateways: 8, GatewayCores: 2, PacketCost: 10 * time.Microsecond}

const (
	// setupTime is many times what starting and loading take.
	setupTime = 5 * time.Minute
	// warmUp opens the links, and has the gateways learn the callers' tokens.
	warmUp = 4 * time.Second

	mostGateways, mostProcesses = 256, 10_000
)

func (s Shape) validate(t *Trial) error {
	switch {
	case s.Gateways < 1 || s.Gateways > mostGateways || s.GatewayCores < 1:
		return fmt.Errorf("there must be 1 to %d gateways, with at least one core each", mostGateways)
	case t.Processes < 2*processesPerMachine || t.Processes > mostProcesses:
		return fmt.Errorf("there must be %d to %d stand-ins", 2*processesPerMachine, mostProcesses)
	case s.Fault != "" && !slices.Contains(Faults(), s.Fault):
		return fmt.Errorf("there is no fault %q; choose one of %q", s.Fault, Faults())
	case s.Gateways <= faults[s.Fault].gateways:
		return fmt.Errorf("that fault needs at least %d gateways", faults[s.Fault].gateways+1)
	}
	return nil
}

// StandIns measures real gateways and catalogs in front of stand-ins. It pins this program to the cores that no gateway has.
func StandIns(ctx context.Context, t *Trial, shape Shape) error {
	if err := shape.validate(t); err != nil {
		return err
	}
	c, err := newCluster(t, shape)
	if err != nil {
		return err
	}
	if err := c.divideCores(); err != nil {
		return err
	}
	defer c.stop()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.startCatalogs()
	c.startGateways(ctx)
	c.startStandIns(c.nodes())
	gateways, err := c.connect(c.withRole(roleGateway))
	if err != nil {
		return err
	}
	defer gateways.Close()
	player, victim, err := c.prepare(ctx, gateways)
	if err != nil {
		return err
	}
	t.printHeading()
	switch c.Fault {
	case "":
		return t.playInSteps(ctx, player, c.processes)
	case overload:
		return c.playOverload(ctx, player, c.processes)
	default:
		return c.playFault(ctx, player, victim)
	}
}

func (c *cluster) connect(gateways []local.Process) (*load.Cluster, error) {
	if c.err != nil {
		return nil, c.err
	}
	var urls []string
	for _, gateway := range gateways {
		urls = append(urls, gateway.URL)
	}
	return load.Connect(urls, c.adminToken)
}

// prepare loads and warms the cluster, and finds the fault's victim. Packets are free until it returns.
func (c *cluster) prepare(ctx context.Context, gateways *load.Cluster) (player *load.Player, v victim, err error) {
	ctx, cancel := context.WithTimeout(ctx, setupTime)
	defer cancel()
	if err := createRepos(ctx, gateways); err != nil {
		return nil, v, fmt.Errorf("creating the stand-ins' repositories: %w", err)
	}
	if find := faults[c.Fault].find; find != nil {
		v, err = find(ctx, c)
		if err != nil {
			return nil, v, err
		}
	}
	judge := func(s *load.Search, page *api.SearchResponse) error {
		scoped := s.Repo != "" || s.Org != ""
		if missing := page.Shards.Missing; missing > v.shards && v.shards > 0 {
			return fmt.Errorf("%d shards are missing, though only %d have no replica", missing, v.shards)
		}
		return standin.Check(s.Request().Query, scoped, page)
	}
	player, err = c.loadCorpus(ctx, &load.Host{Cluster: gateways, Corpus: c.Corpus, Judge: judge})
	if err != nil {
		return nil, v, err
	}
	warm := player.Play(ctx, load.Traffic{Duration: warmUp, Searches: c.Traffic.Searches / 2})
	c.startNetwork()
	// As `spur up` does, for whoever wants to take a profile.
	list, err := json.Marshal(c.processes)
	return player, v, errors.Join(err, c.err, warm.Err(), os.WriteFile(c.path("processes.json"), list, 0o600))
}

// createRepos creates the repositories of the stand-ins' hits, in the order of their ids, and waits until all shards serve.
func createRepos(ctx context.Context, gateways *load.Cluster) error {
	if _, err := gateways.Settle(ctx, false); err != nil {
		return err
	}
	for i := range standin.Repos {
		err := gateways.Admin(ctx, func(ctx context.Context, server *client.Client) error {
			_, err := server.Push(ctx, client.Push{Header: api.PushHeader{Repo: standin.RepoName(i), Commit: "first", Full: true}})
			return err
		})
		if err != nil {
			return err
		}
	}
	return load.Each(ctx, standin.Repos, load.Range(standin.Repos), func(ctx context.Context, i int) error {
		return gateways.PutRepo(ctx, standin.RepoName(i), api.RepoSettings{Public: true})
	})
}
