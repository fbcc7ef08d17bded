package objstore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sync/singleflight"
)

const (
	// keysTimeout bounds one request for keys. A healthy agent answers in milliseconds, and STS within a second.
	keysTimeout = 3 * time.Second
	// leastRenewalGap spaces out the requests to an agent that fails, or has no newer keys yet.
	leastRenewalGap = time.Second
)

// role holds the keys of an AWS role. It renews them in the background, so a call waits for the
// agent only when there are no valid keys. The S3 client's own renewal holds a lock that every call needs.
type role struct {
	client   *http.Client
	held     atomic.Pointer[roleKeys]
	renewals singleflight.Group
}

type roleKeys struct {
	credentials.Value
	renewAt time.Time
}

func newRole(transport http.RoundTripper) *role {
	r := &role{client: &http.Client{Transport: transport, Timeout: keysTimeout}}
	r.held.Store(&roleKeys{})
	return r
}

// awaitKeys returns once a request can be signed.
func (r *role) awaitKeys(ctx context.Context) error {
	keys, now := r.held.Load(), time.Now()
	valid := now.Before(keys.Expiration)
	if valid && now.Before(keys.renewAt) {
		return nil
	}
	renewed := r.renewals.DoChan("", func() (any, error) { return nil, r.renew() })
	if valid {
		return nil
	}
	select {
	case result := <-renewed:
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (r *role) renew() error {
	fetched, err := (&credentials.IAM{Client: r.client}).Retrieve()
	if err == nil && (fetched.AccessKeyID == "" || fetched.SecretAccessKey == "") {
		err = errors.New("the answer holds none")
	}
	if err != nil {
		slog.Warn("can't get the keys of the S3 role", "error", err)
		r.held.Store(&roleKeys{Value: r.held.Load().Value, renewAt: time.Now().Add(leastRenewalGap)})
		return fmt.Errorf("get the role's keys: %w", err)
	}
	// Half of their life leaves the other half to outlast a failing agent.
	gap := max(time.Until(fetched.Expiration)/2, leastRenewalGap)
	r.held.Store(&roleKeys{Value: fetched, renewAt: time.Now().Add(gap)})
	return nil
}

// Retrieve implements credentials.Provider. It never waits.
func (r *role) Retrieve() (credentials.Value, error) { return r.held.Load().Value, nil }

// RetrieveWithCredContext implements credentials.Provider.
func (r *role) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return r.Retrieve()
}

// IsExpired implements credentials.Provider. It keeps the S3 client from caching the keys.
func (r *role) IsExpired() bool { return true }
