// Package gateway is Spur's public HTTP API. It asks package auth who the caller is,
// checks every input against package limits, and hands the work to the catalog,
// the searcher and ingest. It keeps no state that another gateway lacks.
//
// Only bearer tokens change repositories and rights: the admin's, and those that can only push. What a caller may read is decided by
// the catalog on every request, so nothing here caches a right.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/netip"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/audit"
	"github.com/spur-search/spur/internal/cluster/auth"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/cluster/ingest"
	"github.com/spur-search/spur/internal/cluster/searcher"
	"github.com/spur-search/spur/internal/cluster/verify"
	"github.com/spur-search/spur/internal/cluster/watch"
	"github.com/spur-search/spur/internal/githubapi"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/internal/wire"
)

// Catalog is the part of catalogclient.Client that the API uses.
type Catalog interface {
	ingest.Catalog
	verify.Catalog
	watch.Catalog
	ListReadable(context.Context, *wire.ListReadableRequest) (*wire.ListReadableResponse, error)
	ListFormerNames(context.Context, *wire.ListFormerNamesRequest) (*wire.ListFormerNamesResponse, error)
	ListSyncs(context.Context, *wire.ListSyncsRequest) (*wire.ListSyncsResponse, error)
	GetTeam(context.Context, *wire.GetTeamRequest) (*wire.GetTeamResponse, error)
	ListTeams(context.Context, *wire.ListTeamsRequest) (*wire.ListTeamsResponse, error)
	ListTokens(context.Context, *wire.ListTokensRequest) (*wire.ListTokensResponse, error)
	Identify(context.Context, *wire.IdentifyRequest) (*wire.IdentifyResponse, error)
	Status(context.Context, *wire.Empty) (*wire.ClusterStatus, error)
	Health(context.Context) []*wire.CatalogHealth
	UntilCutOff(context.Context) (context.Context, context.CancelFunc)
	MoveLog(context.Context) (*wire.MoveLogResponse, error)
}

// Searcher is searcher.Searcher.
type Searcher interface {
	EndExports()
	ingest.Blobs
	verify.Shards
	watch.Searcher
	BeginAhead(context.Context, *wire.Credentials, *api.SearchRequest) (*searcher.Begun, error)
	Search(context.Context, *wire.Credentials, *api.SearchRequest, searcher.PageOutput) (*api.SearchResponse, error)
	SlowQueries() []api.SlowQuery
	SpreadCopies(context.Context, wire.Point) (copies, size int64)
	Count(context.Context, *wire.Credentials, *api.CountRequest) (*api.CountResponse, error)
	Export(context.Context, *wire.Credentials, *api.ExportRequest, searcher.ExportOutput) (*api.ExportDone, error)
	ReadText(ctx context.Context, who *wire.Credentials, text searcher.Text, each func(*wire.Found) error) error
	CheckStillReadable(ctx context.Context, who *wire.Credentials, snapshot uint64, repo uint32) error
	Outline(context.Context, *wire.Credentials, searcher.SourceFile) (*api.Outline, error)
	Definitions(context.Context, *wire.Credentials, searcher.SourceFile, api.Click) (*api.DefinitionList, error)
}

// Config is what a Server works with.
type Config struct {
	Catalog  Catalog
	Searcher Searcher
	// GatewayStays is feeder.Feeder's Stays.
	GatewayStays func(ctx context.Context, address string) bool
	// RefusesCatalog, if set, is what storeproof.FollowStoresHistory returns.
	RefusesCatalog func() bool
	// Survey is fanout.Router's.
	Survey func(context.Context, wire.Point) []fanout.Holders
	// Queue is shared with the Searcher.
	Queue    *admit.Queue
	Ingester *ingest.Ingester
	Store    objstore.Store
	Trees    *tree.Store

	// Signer signs the cursors of lists of repositories, and the keys of feeds.
	Signer auth.Signer
	Admin  *auth.AdminTokens
	// JWT is nil unless the code host's JWTs are accepted.
	JWT *auth.JWTVerifier
	// Provider is nil unless users sign in at one.
	Provider *auth.Provider
	// Clients are the programs to which those users can grant tokens.
	Clients auth.ClientRules
	// RequireSignIn keeps even public repositories from anonymous callers.
	RequireSignIn bool
	// Audit is nil unless requests are recorded.
	Audit *audit.Log
	// TrustedProxies are believed when they say whom they forward for.
	TrustedProxies []netip.Prefix
	Names          HostNames
	// PublicURL begins links to Spur. Without it, they go by the request.
	PublicURL string

	// StallTime is how long a client may be silent in the middle of a request or an answer. Zero means limits.StallTime.
	StallTime time.Duration

	Log     *slog.Logger
	Metrics prometheus.Registerer
}

// catalogTimeout outlasts the election of a new leader several times over.
const catalogTimeout = 15 * time.Second

// Server is an http.Handler.
type Server struct {
	cfg  Config
	auth *auth.Resolver
	// grants is nil unless users sign in at a provider.
	grants  *auth.Grants
	mux     *http.ServeMux
	unclean http.HandlerFunc
	ids     requestIDs
	metrics *metrics

	door     *door
	writer   *writer
	accounts *accounts
	browser  *browser
	watcher  *watcher

	// served holds the API's routes and the mounted ones.
	served []route
	// readiness lets concurrent checks share one call to the catalog.
	readiness singleflight.Group
	// refusalLog picks the 429s that are logged.
	refusalLog *rate.Limiter
	strangers  strangersLines

	started         time.Time
	ready, draining atomic.Bool
	// exports counts those that are under way.
	exports     atomic.Int64
	exportEnded wait.Signal
}

// New returns a Server, and registers its metrics.
func New(cfg Config) *Server {
	cfg.StallTime = cmp.Or(cfg.StallTime, limits.StallTime)
	s := &Server{cfg: cfg, mux: http.NewServeMux(), ids: newRequestIDs(), started: time.Now()}
	s.auth = auth.NewResolver(auth.Config{Catalog: cfg.Catalog, CatalogTimeout: catalogTimeout, Admin: cfg.Admin, JWT: cfg.JWT, Provider: cfg.Provider})
	if cfg.Provider != nil {
		s.grants = auth.NewGrants(cfg.Provider, cfg.Clients)
	}
	s.door = newDoor(&s.cfg, s.auth, s.grants)
	s.metrics = newMetrics(cfg, s.door.writersPlaces)
	s.writer = &writer{cfg: &s.cfg, auth: s.auth}
	s.accounts = &accounts{cfg: &s.cfg, auth: s.auth, grants: s.grants, newTokens: s.door.newTokens, writer: s.writer, started: s.started}
	s.browser = &browser{cfg: &s.cfg, auth: s.auth, metrics: s.metrics}
	watches := &watch.Service{Catalog: cfg.Catalog, Searcher: cfg.Searcher, Signer: cfg.Signer, Admin: cfg.Admin}
	s.watcher = &watcher{cfg: &s.cfg, auth: s.auth, metrics: s.metrics, writer: s.writer, watches: watches}
	s.refusalLog = rate.NewLimiter(rate.Every(time.Second), 1)
	s.strangers.limiter = rate.NewLimiter(rate.Every(time.Second), strangersBurst)
	for _, r := range s.routes() {
		s.add(r)
	}
	if cfg.Provider != nil {
		for _, r := range s.accounts.oauthRoutes() {
			s.add(r)
		}
	}
	s.add(route{githubapi.Route, readers, toolCall, s.door.answerAsGitHub(githubapi.New(s))})
	s.add(route{"/api/", open, probe, func(c *call) error {
		return api.Errorf(api.CodeNotFound, "Check the method and the path against docs/api.md.", "there is no %.20s %.200q", c.r.Method, c.r.URL.Path)
	}})
	s.unclean = s.handler(route{"/api/", open, probe, func(c *call) error {
		return api.Errorf(api.CodeInvalidRequest, "Use a name that has no empty, . or .. part.", "the path %.200q is not in its plain form", c.r.URL.Path)
	}})
	return s
}

const mcpPath = "/mcp"

// Mount serves what is outside the API: the MCP server and the web page. It must come before the first request.
func (s *Server) Mount(mcp, page http.Handler) {
	s.add(route{mcpPath, readers, toolCall, mounted(mcp)})
	s.add(route{"/", open, webPage, mounted(page)})
}

// ServeHTTP refuses a path of the API that the router would redirect, since a client that followed would write to another name.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	setDeadlines(w, r, s.cfg.StallTime)
	sent := strings.TrimLeft(r.URL.EscapedPath(), "/")
	if strings.HasPrefix(sent, "api/") && !limits.StaysInURL(sent) {
		s.unclean(w, r)
		return
	}
	s.mux.ServeHTTP(w, r)
}

func (s *Server) add(route route) {
	s.served = append(s.served, route)
	s.mux.HandleFunc(route.pattern, s.handler(route))
}

func (s *Server) handler(route route) http.HandlerFunc {
	meter, action := s.metrics.route(route.pattern), actions[route.pattern]
	return func(w http.ResponseWriter, r *http.Request) {
		c := newCall(w, r, s.ids.of(r), s.cfg.StallTime)
		c.behindTLS = s.cfg.PublicURL == "https://"+r.Host || s.cfg.Provider != nil && strings.HasPrefix(s.cfg.Provider.PublicURL(), "https:")
		c.trail.log, c.trail.action = s.cfg.Audit, action
		if route.pattern == mcpPath && s.grants != nil {
			c.resourceMetadata = s.grants.Issuer() + resourceMetadataPath
		}
		err := s.explainOutage(c, s.handle(c, route))
		if api.HasCode(err, api.CodeUnauthenticated) {
			s.auth.Forget(c.who)
		}
		code := c.finish(err)
		took := time.Since(c.began)
		meter.observe(code, took)
		s.recordEnd(c, route, code, err)
		s.log(c, route, code, took, err)
		c.linger()
	}
}

// explainOutage tells the admin if the gateway has no catalog only because its store is of another history, as after a restore into a new one.
func (s *Server) explainOutage(c *call, err error) error {
	if err == nil || c.who.Role != auth.Admin || s.cfg.RefusesCatalog == nil || !s.cfg.RefusesCatalog() {
		return err
	}
	outage := *c.refusalOf(err)
	if outage.Code != api.CodeUnavailable {
		return err
	}
	outage.Message += ". This gateway refuses a catalog of another history than its store has. Either that catalog is a drill's, or this object store isn't the cluster's"
	return errors.Join(&outage, err)
}

func (s *Server) handle(c *call, route route) error {
	defer c.leave()
	// A load balancer's checks may have any Host.
	if route.load != probe {
		if err := s.door.checkHost(c.r); err != nil {
			return err
		}
	}
	if err := s.door.admit(c, route); err != nil {
		return err
	}
	if err := c.checkNothingIgnored(route); err != nil {
		if route.load == inSteps { // Its handler would have charged the caller.
			return cmp.Or(s.door.takeBriefTurn(c, route), err)
		}
		return err
	}
	err := route.handle(c)
	if err != nil {
		s.writer.takeTokenBack(c)
	}
	return err
}

// nothing is the answer to a probe.
var nothing struct{}
