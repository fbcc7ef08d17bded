package objstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
	"golang.org/x/net/http/httpproxy"
)

const (
	// idleConnections is how many stay open to each host, enough for a gateway's busiest moment.
	idleConnections = 32
	idleTimeout     = time.Minute
	dialTimeout     = 2 * time.Second
	// defaultRegion is what most S3 servers answer to.
	defaultRegion = "us-east-1"
)

// S3Config says where a bucket is, and who asks for it.
type S3Config struct {
	// Endpoints are the URLs of hosts that all serve the bucket.
	Endpoints []string
	Bucket    string
	// Prefix, if set, is the folder of the bucket that holds the store.
	Prefix string
	// Region may be empty, for the one in an AWS endpoint's name or else defaultRegion.
	Region                             string
	AccessKey, SecretKey, SessionToken string
	// Role takes keys from the AWS role of the machine, container or pod, in place of those, and renews them.
	Role bool
	// ListEverywhere makes a listing name what any endpoint that answers has. It is for a store that is only
	// read, where no write would show that an endpoint serves an old copy.
	ListEverywhere bool
}

// OpenS3 opens an existing bucket, without waiting for it. It goes through the proxy that the environment names, if any.
func OpenS3(config S3Config) (Store, error) {
	if strings.ContainsAny(config.Bucket, ":@") {
		return nil, errors.New("a bucket's URL can't hold keys; give them in the environment")
	}
	if err := s3utils.CheckValidBucketName(config.Bucket); err != nil {
		return nil, fmt.Errorf("bucket %q: %w", config.Bucket, err)
	}
	if len(config.Endpoints) == 0 {
		return nil, errors.New("an S3 store needs at least one endpoint")
	}
	keys := credentials.NewStaticV4(config.AccessKey, config.SecretKey, config.SessionToken)
	s := &s3Store{bucket: config.Bucket, listEverywhere: config.ListEverywhere, hosts: newHosts(nil, nil)}
	s.location = fmt.Sprint(slices.Sorted(slices.Values(config.Endpoints)), config.Bucket, "/", config.Prefix)
	s.samples.Interval = sampleEvery
	if config.Role {
		s.hosts.role = newRole(newTransport())
		keys = credentials.New(s.hosts.role)
	} else if config.AccessKey == "" || config.SecretKey == "" {
		return nil, errors.New("an S3 store needs an access key and a secret key, or a role")
	}
	prefix := strings.TrimSuffix(config.Prefix, "/")
	if config.Prefix != "" {
		if !fs.ValidPath(prefix) || prefix == "." {
			return nil, fmt.Errorf("the prefix %q should be like team/spur", config.Prefix)
		}
		s.prefix = prefix + "/"
	}
	endpoints := config.Endpoints
	if len(endpoints) == 1 {
		// A single URL is nearly always a balancer, where a second request reaches another server.
		endpoints = slices.Repeat(endpoints, 2)
	}
	for _, endpoint := range endpoints {
		client, err := newClient(endpoint, config.Region, keys)
		if err != nil {
			return nil, fmt.Errorf("S3 endpoint %q: %w", endpoint, err)
		}
		s.hosts.list = append(s.hosts.list, &host{Core: client})
	}
	if len(config.Endpoints) > 1 {
		s.endpoints = map[*host]Endpoint{}
		for _, one := range s.hosts.list {
			s.endpoints[one] = s.endpointOf(one)
		}
	}
	return s, nil
}

func newClient(endpoint, region string, keys *credentials.Credentials) (*minio.Core, error) {
	address, err := url.Parse(endpoint)
	if err != nil || address.Scheme != "http" && address.Scheme != "https" || strings.Trim(address.Path, "/") != "" {
		return nil, errors.New("it should be http://HOST:PORT or https://HOST")
	}
	return minio.NewCore(address.Host, &minio.Options{
		Creds:      keys,
		Secure:     address.Scheme == "https",
		Region:     cmp.Or(region, s3utils.GetRegionFromURL(*address), defaultRegion),
		MaxRetries: 1, // See try.
		Transport:  genuine{newTransport()},
	})
}

func newTransport() *http.Transport {
	proxyFor := httpproxy.FromEnvironment().ProxyFunc()
	return &http.Transport{
		Proxy:               func(r *http.Request) (*url.URL, error) { return proxyFor(r.URL) },
		DialContext:         (&net.Dialer{Timeout: dialTimeout}).DialContext,
		MaxIdleConnsPerHost: idleConnections,
		IdleConnTimeout:     idleTimeout,
		DisableCompression:  true,
	}
}
