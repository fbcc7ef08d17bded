package roles

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/internal/store/etcd"
)

func etcdCommand() *cobra.Command {
	var config etcd.Config
	cmd := role{
		use: "etcd", short: "Run one member of the etcd that holds the log", port: etcdPort, data: true, waits: true,
		long: "A member that restarts doesn't vote until the others have shown that to be safe, so an old\nor empty disk can't lose acknowledged writes. --listen is the port for catalogs.",
		run: func(ctx context.Context, p *process) error {
			if len(config.Members) == 0 {
				config.Members = map[string]string{config.Name: hostPort(loopback, etcdPeerPort)}
			}
			config.PeerListen = cmp.Or(config.PeerListen, config.Members[config.Name])
			config.Dir, config.Listen, config.Trust, config.Log = p.Data, p.Listen, p.Trust, p.Log
			config.OnServing = p.Readiness.Set
			return etcd.Run(ctx, config)
		},
	}.command()
	flags := cmd.Flags()
	flags.StringVar(&config.Name, "name", "etcd", "this member's `name`")
	flags.StringToStringVar(&config.Members, "members", nil, "all three or five members, as `NAME=HOST:PEERPORT,...` (default this one alone)")
	flags.StringVar(&config.PeerListen, "peer-listen", "", "`address` for the other members, if not the one in --members")
	addEtcdFlags(flags, &config)
	// It lets etcd go on when another member is gone for good. It is off because an old disk can then win an election: in a trial, 50 of 50
	// acknowledged writes were lost. Turn it on for one start, when you know that this disk is current. See journal/etcd-rejoin.md.
	flags.BoolVar(&config.Unchecked, "unchecked", false, "start without the others' consent, for one start only; with an old disk this can lose acknowledged writes")
	return cmd
}
