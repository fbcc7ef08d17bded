package roles

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/internal/base/secret"
	"github.com/spur-search/spur/internal/cluster/audit"
	"github.com/spur-search/spur/internal/cluster/auth"
	"github.com/spur-search/spur/internal/cluster/gateway"
)

// identityFlags say how a gateway learns who its callers are, and whether it records what they do.
type identityFlags struct {
	jwt                          auth.JWTConfig
	provider                     auth.ProviderConfig
	publicURLs                   urlList
	clientSecretFile             string
	required                     bool
	oauthRedirects, oauthClients string
	auditLog                     string
}

func (f *identityFlags) add(cmd *cobra.Command) {
	flags := cmd.Flags()
	// It lets users sign in with the code host's JWTs, with no token from Spur. It is off because it needs that host's keys, and a JWT can't be
	// revoked. Turn it on if the host issues short-lived ones. Nothing was measured. See journal/rights-in-time.md.
	flags.StringVar(&f.jwt.KeysURL, "jwks-url", "", "`URL` of the code host's keys, to accept its JWTs")
	flags.StringVar(&f.jwt.Issuer, "jwt-issuer", "", "the `iss` that a JWT must have")
	flags.StringVar(&f.jwt.Audience, "jwt-audience", "", "the `aud` that a JWT must have")
	flags.StringVar(&f.jwt.UserClaim, "jwt-user-claim", "sub", "the `claim` of a JWT that holds its user's id: sub, oid or user_id")
	// It lets users sign in with a click, and with no token. It is off because Spur must first be registered with the provider. Turn it
	// on for a company. See journal/signing-in.md.
	flags.StringVar(&f.provider.Kind, "sign-in", "", "the `kind` of provider at which users sign in: gitea, github, gitlab or oidc")
	flags.StringVar(&f.provider.URL, "sign-in-url", "", "`URL` of that code host, or the issuer of that OIDC provider")
	flags.StringVar(&f.provider.ClientID, "client-id", "", "Spur's `id` at the provider")
	flags.StringVar(&f.clientSecretFile, "client-secret-file", "", "`file` with Spur's secret at the provider; changes apply without a restart")
	// These let agents that run elsewhere than on a user's machine ask for a token. They are off because a user may consent to any
	// link. Turn them on for services that you trust with your code. See journal/granting-tokens.md.
	flags.StringVar(&f.oauthRedirects, "oauth-redirect", "", "`URLs` beyond loopback, separated by commas, at which agents may receive a user's consent")
	flags.StringVar(&f.oauthClients, "oauth-client", "", "`URLs`, separated by commas, of the metadata of agents that may ask for a user's consent")
	// It keeps public repositories from anonymous callers. It is off because public means that anyone may read. Turn it on if
	// strangers can reach Spur. See journal/signing-in.md.
	flags.BoolVar(&f.required, "require-sign-in", false, "refuse callers who have neither a token nor a session, even for public repositories")
	// It tells who read what. It is off because it keeps users' queries, needs a disk, and stops reads if that fills. Turn it on where
	// access must be accounted for. See journal/audit-log.md.
	flags.StringVar(&f.auditLog, "audit-log", "", "`file` to which reads, sign-ins and changes of access are appended; reads fail if it can't be written")
	cmd.MarkFlagsRequiredTogether("jwks-url", "jwt-issuer", "jwt-audience")
	cmd.MarkFlagsRequiredTogether("sign-in", "sign-in-url", "client-id", "client-secret-file")
}

// check completes the provider's settings. It also opens the files, so that a supervisor finds a missing one before it starts anything.
func (f *identityFlags) check() error {
	if _, err := f.openAuditLog(); err != nil {
		return err
	}
	if f.jwt.KeysURL != "" {
		if err := f.jwt.Check(); err != nil {
			return err
		}
	}
	if f.provider.Kind == "" && f.oauthRedirects+f.oauthClients != "" {
		return errors.New("--oauth-redirect and --oauth-client need --sign-in")
	}
	if f.provider.Kind == "" {
		return nil
	}
	if len(f.publicURLs) > 0 {
		f.provider.PublicURL = f.publicURLs[0]
	}
	if err := cmp.Or(f.provider.Check(), f.clientRules().Check()); err != nil {
		return err
	}
	if f.jwt.KeysURL != "" && (!f.provider.IsIssuer(f.jwt.Issuer) || f.jwt.UserClaim != "sub") {
		return errors.New("with --sign-in, --jwt-issuer must be --sign-in-url and --jwt-user-claim must be sub, or two people could have one id")
	}
	if _, err := secret.Password(f.clientSecretFile); err != nil {
		return fmt.Errorf("--client-secret-file: %w", err)
	}
	return nil
}

func (f *identityFlags) clientRules() auth.ClientRules {
	separates := func(r rune) bool { return r == ',' || r == ' ' }
	return auth.ClientRules{Redirects: strings.FieldsFunc(f.oauthRedirects, separates), Documents: strings.FieldsFunc(f.oauthClients, separates)}
}

// configure fills in what the flags decide of a gateway's settings.
func (f *identityFlags) configure(ctx context.Context, p *process, cfg *gateway.Config) (err error) {
	if err := f.check(); err != nil {
		return err
	}
	cfg.RequireSignIn, cfg.Clients = f.required, f.clientRules()
	cfg.Audit, err = f.openAuditLog()
	if err != nil {
		return err
	}
	if f.provider.Kind != "" {
		clientSecret, err := secret.FollowPassword(f.clientSecretFile)
		if err != nil {
			return err
		}
		cfg.Provider, err = auth.NewProvider(f.provider, clientSecret, p.Trust.Signer, p.Log)
		if err != nil {
			return err
		}
	}
	if f.jwt.KeysURL != "" {
		cfg.JWT, err = auth.NewJWTVerifier(ctx, f.jwt, p.Log)
	}
	return err
}

// openAuditLog returns nil if none is asked for.
func (f *identityFlags) openAuditLog() (*audit.Log, error) {
	if f.auditLog == "" {
		return nil, nil
	}
	log, err := audit.Open(f.auditLog)
	if err != nil {
		return nil, fmt.Errorf("--audit-log: %w", err)
	}
	return log, nil
}
