package ingest

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

var failing = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusInternalServerError) })

// wrongBucket returns the handler of an endpoint that serves another bucket, or nil where that answers just as the cluster's.
type wrongBucket func(s3Request) http.Handler

func emptyBucket(t *testing.T, _ *s3Cluster) wrongBucket {
	_, serve := newBucket(t)
	return func(s3Request) http.Handler { return serve }
}

// perfectReplica keeps what is written to it, and has every object of the cluster's at once, with its time. No marker can tell it apart.
func perfectReplica(t *testing.T, _ *s3Cluster) wrongBucket {
	own, serve := newBucket(t)
	return func(r s3Request) http.Handler {
		if _, err := own.HeadObject("bucket", r.object); err == nil || r.Method == http.MethodPut {
			return serve
		}
		return nil
	}
}

// oldSnapshot has the marker with its time, and nothing newer.
func oldSnapshot(t *testing.T, c *s3Cluster) wrongBucket {
	_, serve := newBucket(t)
	marker := c.marker()
	return func(r s3Request) http.Handler {
		if slices.Contains(marker.Copies, r.object) {
			return nil
		}
		return serve
	}
}

func (c *s3Cluster) marker() *wire.StoreMarker {
	marker, err := markerOf(c.catalog)(c.t.Context())
	require.NoError(c.t, err)
	return marker
}

// pushThrough sends a push whose objects go through one endpoint, and reports whether the log has it. No gateway's check stands in its way.
func (c *s3Cluster) pushThrough(endpoint int, repo string, beforeSubmit func()) (landed bool) {
	ctx := c.t.Context()
	before, err := c.catalog.GetRepo(ctx, &wire.GetRepoRequest{Credentials: admin, Name: repo})
	require.NoError(c.t, err)
	store, err := objstore.OpenS3(objstore.S3Config{Endpoints: c.endpoints[endpoint : endpoint+1], Bucket: "bucket", AccessKey: byGateway, SecretKey: "secret"})
	require.NoError(c.t, err)
	object, err := store.Put(ctx, before.Cluster.Id, "bundle", before.Head, []byte("bytes"))
	require.NoError(c.t, err)
	beforeSubmit()
	accept := &wire.Accept{Name: repo, Bundles: []*wire.BundleRef{{Object: object}}, Commit: &wire.Commit{Id: "1"}}
	_, err = c.catalog.Submit(ctx, &wire.Command{Store: &before.StoreMarker.Id, Kind: &wire.Command_Accept{Accept: accept}})
	return err == nil
}

// holdingArchive keeps the leader from learning of a wrong endpoint by its own writes, so only its proof of the push can refuse that.
func holdingArchive(next func(s3Request) http.Handler) *func(s3Request) http.Handler {
	return new(func(r s3Request) http.Handler {
		if r.by == byLeader && r.Method == http.MethodPut {
			return neverAnswer
		}
		return next(r)
	})
}

func TestTheLeaderRefusesAPushThatWentThroughAWrongEndpoint(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name             string
		bucket           func(*testing.T, *s3Cluster) wrongBucket
		endpoints, wrong int
	}{
		{"an empty bucket", emptyBucket, 2, 1},
		{"an empty bucket", emptyBucket, 5, 4},
		{"an old snapshot", oldSnapshot, 5, 4},
		{"a perfect replica", perfectReplica, 2, 1},
		{"a perfect replica", perfectReplica, 5, 1},
	} {
		for first := range test.endpoints {
			t.Run(fmt.Sprintf("%s at %d of %d from %d", test.name, test.wrong, test.endpoints, first), func(t *testing.T) {
				t.Parallel()
				c := newS3Cluster(t, test.endpoints, 1)
				wrong := test.bucket(t, c)
				c.intercept.Store(holdingArchive(func(r s3Request) http.Handler {
					if (r.endpoint-first+test.endpoints)%test.endpoints < test.wrong {
						return wrong(r)
					}
					return nil
				}))
				require.False(t, c.pushThrough(first, "o/astray", func() {}))
			})
		}
	}
}

func TestAReplicasEndpointDoesNotVouchForItselfWhileTheRightOneIsSlow(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	c := newS3Cluster(t, 2, 1)
	wrong := perfectReplica(t, c)
	c.intercept.Store(holdingArchive(func(r s3Request) http.Handler {
		if r.endpoint == 0 {
			return wrong(r)
		}
		time.Sleep(400 * time.Millisecond)
		return nil
	}))
	require.False(t, c.pushThrough(0, "o/astray", func() {}))
}

func TestAnUploadCountsOnlyIfTheEndpointThatAloneAnsweredWasRight(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	for _, isWrong := range []bool{false, true} {
		c := newS3Cluster(t, 3, 1)
		wrong := emptyBucket(t, c)
		var othersAreBack atomic.Bool
		c.intercept.Store(holdingArchive(func(r s3Request) http.Handler {
			if r.endpoint > 0 && !othersAreBack.Load() {
				return failing
			}
			if r.endpoint == 0 && isWrong {
				return wrong(r)
			}
			return nil
		}))
		if !isWrong {
			require.True(t, c.pushThrough(0, "o/alone", func() {}), "it may be the last host that is up")
		}
		require.Equal(t, !isWrong, c.pushThrough(0, "o/back", func() { othersAreBack.Store(true) }))
	}
}

func TestEveryPushThatIsAcknowledgedWhileAnEndpointTurnsWrongIsInTheBucket(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	c := newS3Cluster(t, 3, 1)
	var acknowledged []string
	c.gateways = nil
	c.start(1, notingCatalog{c.catalog, &acknowledged}, c.open(byGateway))
	wrong := emptyBucket(t, c)
	require.NoError(t, c.pushNew(0, 0))
	c.intercept.Store(new(func(r s3Request) http.Handler {
		if r.endpoint == 0 {
			return wrong(r)
		}
		return nil
	}))
	repo := 1
	for ; c.pushNew(0, repo) == nil; repo++ {
		require.Less(t, repo, 1000)
	}
	c.intercept.Store(nil)
	require.Eventually(t, func() bool { return c.pushNew(0, repo+1) == nil }, time.Minute, 10*time.Millisecond)
	for _, object := range acknowledged {
		_, err := c.bucket.HeadObject("bucket", object)
		require.NoError(t, err)
	}
}

// notingCatalog lists the objects of the pushes that it accepts, which must come one at a time.
type notingCatalog struct {
	Catalog
	objects *[]string
}

func (c notingCatalog) Submit(ctx context.Context, cmd *wire.Command) (*wire.Result, error) {
	result, err := c.Catalog.Submit(ctx, cmd)
	if err == nil {
		*c.objects = append(*c.objects, cmd.GetAccept().Bundles[0].Object, cmd.GetAccept().Commit.Tree[0].Object)
	}
	return result, err
}
