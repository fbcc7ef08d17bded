package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/net/netutil"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/copied"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/base/probes"
	"github.com/spur-search/spur/internal/base/secret"
	"github.com/spur-search/spur/internal/sync/forge"
	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/sync/mirror"
)

const (
	// webhookConns bounds the bodies, of up to 25 MiB each, that are held before their signatures can be checked.
	webhookConns = 32
	// webhookTimeout is when hosts give up on a delivery.
	webhookTimeout = 10 * time.Second
	// defaultMaxDelete allows for ordinary tidying, but not for a list cut in half.
	defaultMaxDelete = 10
	// passesUntilStale lets one pass fail without an alarm.
	passesUntilStale = 3
	// passesPerLease lets two passes of permissions fail before the alert at half the lease.
	passesPerLease = 6
)

type syncFlags struct {
	config             mirror.Config
	every              time.Duration
	once               bool
	listen, secretFile string
	metricsListen      string
	// orgs has the URLs that were given for each kind of host.
	orgs          map[forge.Kind]*[]string
	hostTokenFile string
	appID         int64
	appKeyFile    string
	permissions   bool
	linkProvider  string
}

func syncCommand() *cobra.Command {
	var s syncFlags
	cmd := &cobra.Command{
		Use:   "sync [SOURCE...]",
		Short: "Keep the index in step with organisations, git URLs or a folder of bare repositories",
		Long: `Mirror the default branch of each repository, and keep it in step. --branch and --tag
add other refs, and delete those that match once the source has lost them.

A SOURCE is a git URL, a folder of repositories, or a file with one URL a line,
each followed by OWNER/NAME if wished. Files and folders are read again for each pass.
--github, --gitlab and --gitea take all of an organisation's repositories, and follow
new, renamed and deleted ones, with their visibility, stars, topics, forks and archiving.
A host's bare URL covers all its owners. --permissions also copies who may read what.

A repository that leaves its file, folder or organisation is deleted from the index,
or emptied if it has settings to keep. One whose remote is down, or refuses the
credentials, keeps its files. One that strangers can no longer fetch turns private.
A name that came from another source is refused, unless --once --repo gives it.

A repository with readers gets a commit only once its Gitea, GitHub or GitLab confirms
its id. Where no host can be asked, as over ssh, it waits until you trust its source.`,
		Example: `  spur sync --once --public https://github.com/golang/go
  spur sync --github https://github.com/acme --host-token-file token
  spur sync --gitea https://git.example.com --host-token-file token --permissions
  spur sync --branch 'release/*' --tag 'v*' /srv/git
  spur sync --webhook-listen 127.0.0.1:7080 --webhook-secret-file secret urls.txt`,
		Args: cobra.ArbitraryArgs,
	}
	flags := cmd.Flags()
	s.orgs = map[forge.Kind]*[]string{
		forge.GitHub: flags.StringArray("github", nil, "mirror the GitHub organisation at this `URL`, or with the host's, all of the token's or App's; may be repeated"),
		forge.GitLab: flags.StringArray("gitlab", nil, "mirror the GitLab group at this `URL`, with its subgroups, or the whole host; may be repeated"),
		forge.Gitea:  flags.StringArray("gitea", nil, "mirror the Gitea organisation at this `URL`, or the whole host; may be repeated"),
	}
	flags.StringVar(&s.hostTokenFile, "host-token-file", "", "the `FILE` with a token for the host's API, which lists organisations and confirms the ids of URLs")
	flags.Int64Var(&s.appID, "github-app-id", 0, "read GitHub as the App with this `ID`, in place of a token")
	flags.StringVar(&s.appKeyFile, "github-app-key-file", "", "the `FILE` with that App's private key")
	// It gives each person what the host does, with no work for the admin. It is off because it needs a token that sees everything, and takes over the
	// roster. Turn it on wherever users sign in. There is no gain to measure. See journal/copying-permissions.md.
	flags.BoolVar(&s.permissions, "permissions", false, "copy the host's accounts, and who may read each repository")
	flags.DurationVar(&s.config.Permissions.Every, "permissions-every", api.DefaultPermissionsTTL/passesPerLease,
		"how often to copy them; by default at most a sixth of --permissions-ttl")
	flags.DurationVar(&s.config.Permissions.TTL, "permissions-ttl", api.DefaultPermissionsTTL, "how long the host's users may go on reading if copying stops")
	// It lets several syncs, each with its own token and machine, divide a host, and one that stops locks out only its own people. It is off because
	// each direct reader then costs a team. Turn it on when one token's rate limit or one machine is too small. See journal/a-million-mirrors.md.
	flags.StringVar((*string)(&s.config.Permissions.Share), "share", "", "copy only these organisations' permissions, under a lease with this `NAME`, beside other syncs")
	flags.StringVar(&s.linkProvider, "link-provider", "", "if users sign in with OIDC, the host's `ID` for that provider")
	s.config.Refs.AddFlags(flags)
	gitpush.AddHistoryFlag(flags, &s.config.History)
	flags.Func("exclude", "leave out the repositories whose whole names match this `GLOB`, such as 'acme/old-*', and delete none; may be repeated", s.config.Exclude.Add)
	flags.DurationVar(&s.every, "every", time.Minute, "how often to poll")
	flags.DurationVar(&s.config.StaleAfter, "stale-after", api.DefaultStaleAfter,
		"call a repository stale once it hasn't been checked for this long; by default at least 3 times --every")
	// It leaves no process running. It is off because commits and closed remotes are then followed only at the next run. Turn it on under cron or
	// in CI. Nothing was measured for this switch. See journal/sources.md.
	flags.BoolVar(&s.once, "once", false, "make one pass, wait until it is searchable, and exit")
	// It spares the admin from opening each new repository. It is off so that nothing is published by mistake. Turn it on to mirror open source.
	// There is no gain to measure. See journal/sync-compares.md.
	flags.BoolVar(&s.config.Public, "public", false, "make new repositories public, unless their host says otherwise; those that are private stay so")
	flags.BoolVar(&s.config.PublicUnchecked, "public-unchecked", false, "update public repositories that only ssh reaches, though nothing would show if their host closed them")
	flags.StringVar(&s.config.Repo, "repo", "", "mirror the one SOURCE as the repository `OWNER/NAME`; with --once, even if that came from another source")
	// It keeps shared mirrors fresh where no host gives an id. It is off because a fork that takes such a URL would reach the original's readers.
	// Turn it on where only people whom you trust can create or rename repositories. There is no gain to measure. See journal/mirror-identity.md.
	flags.BoolVar(&s.config.TrustSources, "trust-sources", false, "where no id from its host is stored, say for good that whatever is at a URL or path is its repository")
	flags.StringVar(&s.config.Data, "data", "", "the `DIR` for clones, and the record of what was mirrored (default: spur/sync in the user's cache folder)")
	flags.IntVar(&s.config.MaxDelete, "max-delete", defaultMaxDelete, "delete nothing if more than `N` repositories have left at once")
	// It follows a push at once, and not at the next pass. It is off because it opens a port and needs a secret. Turn it on if the code host can
	// reach this machine. Its gain wasn't measured. See journal/sources.md.
	flags.StringVar(&s.listen, "webhook-listen", "", "take code hosts' webhooks at this `ADDRESS`")
	flags.StringVar(&s.secretFile, "webhook-secret-file", "", "the `FILE` with the webhooks' secret")
	flags.StringVar(&s.metricsListen, "metrics-listen", "", "serve /metrics, /healthz and /readyz at this `ADDRESS`")
	cmd.MarkFlagsRequiredTogether("webhook-listen", "webhook-secret-file")
	cmd.MarkFlagsRequiredTogether("github-app-id", "github-app-key-file")
	cmd.MarkFlagsMutuallyExclusive("github-app-id", "host-token-file")
	cmd.MarkFlagsMutuallyExclusive("once", "every")
	cmd.MarkFlagsMutuallyExclusive("once", "permissions-every")
	cmd.MarkFlagsMutuallyExclusive("once", "webhook-listen")
	return calling(cmd, s.run)
}

func (s *syncFlags) run(cmd *cobra.Command, c *client.Client, sources []string) error {
	if s.every <= 0 || s.config.StaleAfter <= 0 || s.config.MaxDelete < 0 {
		return errors.New("--every and --stale-after must be above 0, and --max-delete at least 0")
	}
	if !cmd.Flags().Changed("stale-after") {
		s.config.StaleAfter = max(s.config.StaleAfter, passesUntilStale*s.every)
	}
	if err := s.openOrgs(); err != nil {
		return err
	}
	if len(sources) == 0 && len(s.config.Orgs) == 0 {
		return errors.New("give a SOURCE, or an organisation with --github, --gitlab or --gitea")
	}
	if s.config.Repo != "" {
		if len(sources) > 1 || len(s.config.Orgs) > 0 {
			return errors.New("--repo names one repository, so give one SOURCE")
		}
		if err := limits.CheckRepoName(s.config.Repo); err != nil {
			return err
		}
	}
	if s.config.Data == "" {
		cache, err := os.UserCacheDir()
		if err != nil {
			return fmt.Errorf("give --data: %w", err)
		}
		s.config.Data = filepath.Join(cache, "spur", "sync")
	}
	s.config.Client, s.config.Sources, s.config.Wait, s.config.IsService = c, sources, s.once, !s.once
	s.config.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
	if err := s.openPermissions(cmd.Flags()); err != nil {
		return err
	}
	var readiness probes.Readiness
	if s.metricsListen != "" {
		stop, err := probes.Serve(s.metricsListen, probes.NewMux(&readiness))
		if err != nil {
			return fmt.Errorf("--metrics-listen: %w", err)
		}
		defer stop()
	}
	m, err := mirror.Open(cmd.Context(), s.config)
	if err != nil {
		return err
	}
	defer m.Close()
	readiness.Set(m.Ready)
	if s.once {
		return m.Once()
	}
	if s.listen != "" {
		server, err := s.serveWebhooks(m)
		if err != nil {
			return err
		}
		defer server.Close()
	}
	m.Run(s.every)
	return nil
}

func (s *syncFlags) openPermissions(flags *pflag.FlagSet) (err error) {
	p := &s.config.Permissions
	switch {
	case !s.permissions && slices.ContainsFunc([]string{"permissions-every", "permissions-ttl", "link-provider", "share"}, flags.Changed):
		return errors.New("--permissions-every, --permissions-ttl, --share and --link-provider need --permissions")
	case !s.permissions:
		return nil
	case flags.Changed("share") && copied.CheckShare(string(p.Share)) != nil:
		return copied.CheckShare(string(p.Share))
	case p.TTL < api.MinPermissionsTTL || p.TTL > api.MaxPermissionsTTL || p.Every <= 0:
		return fmt.Errorf("--permissions-ttl must be from %s to %s, and --permissions-every above 0", api.MinPermissionsTTL, api.MaxPermissionsTTL)
	case !flags.Changed("permissions-every"):
		p.Every = min(p.Every, p.TTL/passesPerLease)
	case p.Every > p.TTL/2:
		s.config.Log.Warn("--permissions-every is over half of --permissions-ttl, so the lease may end between passes, and lock everyone out")
	}
	p.Host, err = forge.NewHost(s.config.Orgs, s.linkProvider)
	return err
}

func (s *syncFlags) openAccount() (*forge.Account, error) {
	if s.appKeyFile != "" {
		return forge.NewAppAccount(s.appID, s.appKeyFile)
	}
	return forge.NewAccount(s.hostTokenFile)
}

func (s *syncFlags) openOrgs() error {
	account, err := s.openAccount()
	if err != nil {
		return err
	}
	hasSecret := s.hostTokenFile != "" || s.appKeyFile != ""
	for _, kind := range slices.Sorted(maps.Keys(s.orgs)) {
		for _, address := range *s.orgs[kind] {
			org, err := forge.Open(kind, address, account)
			if err != nil {
				return err
			}
			s.config.Orgs = append(s.config.Orgs, org)
			first := s.config.Orgs[0]
			if hasSecret && org.Site() != first.Site() {
				return fmt.Errorf("one token would go to both %s and %s; run a 'spur sync' for each host", first.Site(), org.Site())
			}
		}
	}
	if s.appKeyFile != "" && len(s.config.Orgs) == 0 {
		return errors.New("an App is for --github; for a URL, give --host-token-file")
	}
	if s.hostTokenFile != "" {
		s.config.HostAccount = account
	}
	return nil
}

func (s *syncFlags) serveWebhooks(m *mirror.Mirror) (*http.Server, error) {
	key, err := secret.Read(s.secretFile)
	if err != nil {
		return nil, err
	}
	if key == "" {
		return nil, fmt.Errorf("%s is empty; make a secret with: openssl rand -hex 32", s.secretFile)
	}
	listener, err := net.Listen("tcp", s.listen)
	if err != nil {
		return nil, err
	}
	currentKey := func() []byte {
		key, _ := secret.Read(s.secretFile) // Without one, every webhook is refused, and that is logged.
		return []byte(key)
	}
	server := &http.Server{Handler: m.Webhooks(currentKey), ReadTimeout: webhookTimeout, WriteTimeout: webhookTimeout}
	server.SetKeepAlivesEnabled(false) // Idle connections would use up the limit.
	s.config.Log.Info("taking webhooks", "url", "http://"+listener.Addr().String())
	go func() {
		if err := server.Serve(netutil.LimitListener(listener, webhookConns)); !errors.Is(err, http.ErrServerClosed) {
			s.config.Log.Error("webhooks have stopped; polling goes on", "error", err)
		}
	}()
	return server, nil
}

func hookCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "hook",
		Short:   "Print a git post-receive hook that pushes to Spur",
		Example: "  spur hook > /srv/git/acme/api.git/hooks/post-receive\n  chmod +x /srv/git/acme/api.git/hooks/post-receive",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			_, err := fmt.Fprint(cmd.OutOrStdout(), mirror.PostReceiveHook)
			return outputError(err)
		},
	}
}
