package harness

import (
	"crypto/rand"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"
)

// S3 is a server on which a test makes buckets of its own, since a cluster begins only on an empty one.
type S3 struct {
	// Endpoints is for --s3-endpoints, and Env holds the keys.
	Endpoints string
	Env       []string

	t      testing.TB
	client *minio.Client
}

// NewS3 returns the server that .ci/with-garage has started, or else one in the test's memory.
func NewS3(t testing.TB) *S3 {
	t.Helper()
	endpoints, key, secret := os.Getenv("SPUR_TEST_S3_ENDPOINTS"), os.Getenv("SPUR_TEST_S3_ACCESS_KEY"), os.Getenv("SPUR_TEST_S3_SECRET_KEY")
	if endpoints == "" {
		server := httptest.NewServer(gofakes3.New(s3mem.New()).Server())
		t.Cleanup(server.Close)
		endpoints, key, secret = server.URL, "test", "test"
	}
	first, _, _ := strings.Cut(endpoints, ",")
	client, err := minio.New(strings.TrimPrefix(first, "http://"), &minio.Options{Creds: credentials.NewStaticV4(key, secret, ""), Region: "us-east-1"})
	require.NoError(t, err)
	return &S3{Endpoints: endpoints, Env: []string{"AWS_ACCESS_KEY_ID=" + key, "AWS_SECRET_ACCESS_KEY=" + secret}, t: t, client: client}
}

// NewBucket returns an empty bucket, as s3://NAME.
func (s *S3) NewBucket() string {
	s.t.Helper()
	name := "spur-" + strings.ToLower(rand.Text())
	require.NoError(s.t, s.client.MakeBucket(s.t.Context(), name, minio.MakeBucketOptions{}))
	return "s3://" + name
}
