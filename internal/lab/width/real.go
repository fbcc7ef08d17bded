package width

import (
	"context"
	"strconv"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/lab/local"
)

const (
	// idleTime is the length of the phase without traffic.
	idleTime = 4 * time.Second
	// afterLoad lets replicas save what the load has brought them, which they put off for some seconds.
	afterLoad = 15 * time.Second
)

// Real measures a `spur up`: idle, with the searches alone, and with all of the traffic. If it overloads, it plays that instead.
func Real(ctx context.Context, t *Trial, overloads bool, upFlags []string) error {
	shape := []string{"--shards", strconv.Itoa(t.Shards), "--nodes", strconv.Itoa(t.Processes)}
	up, err := local.Start(ctx, t.Binary, t.Dir, append(shape, upFlags...)...)
	if err != nil {
		return err
	}
	defer up.Stop()
	token, err := local.AdminToken(t.Dir)
	if err != nil {
		return err
	}
	cluster, err := load.Connect([]string{up.URL}, token)
	if err != nil {
		return err
	}
	defer cluster.Close()
	player, err := t.loadCorpus(ctx, &load.Host{Cluster: cluster, Corpus: t.Corpus})
	if err != nil {
		return err
	}
	processes, err := local.Processes(t.Dir)
	if err != nil {
		return err
	}
	wait.Sleep(ctx, afterLoad)
	t.printHeading()
	if overloads {
		return t.playOverload(ctx, player, processes)
	}
	return t.playInSteps(ctx, player, processes)
}

// playInSteps plays nothing, then the searches, and then the writes too.
func (t *Trial) playInSteps(ctx context.Context, player *load.Player, processes []local.Process) error {
	if _, err := t.play(ctx, player, load.Traffic{}, processes, phase{"idle", idleTime}); err != nil {
		return err
	}
	searches := load.Traffic{Searches: t.Traffic.Searches, WeakShare: t.Traffic.WeakShare}
	if _, err := t.play(ctx, player, searches, processes, phase{"searches alone", t.Traffic.Duration}); err != nil {
		return err
	}
	if t.Traffic.Pushes == 0 && t.Traffic.AccessChanges == 0 {
		return nil
	}
	_, err := t.play(ctx, player, t.Traffic, processes, phase{"with writes", t.Traffic.Duration})
	return err
}
