package gateway

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTrustedProxiesSayWhereACallerIs(t *testing.T) {
	proxies, err := ParseProxies("10.0.0.0/8, 192.0.2.1")
	require.NoError(t, err)
	for _, test := range []struct{ peer, forwarded, want string }{
		{"198.51.100.1:80", "203.0.113.9", "198.51.100.1"},
		{"192.0.2.1:80", "203.0.113.9", "203.0.113.9"},
		{"10.0.0.1:80", "198.51.100.7, 203.0.113.9, 10.2.2.2", "203.0.113.9"},
		{"10.0.0.1:80", "unknown", "10.0.0.1"},
		{"[2001:db8:0:12ab::1]:80", "", "2001:db8:0:1200::/56"},
	} {
		r := &http.Request{RemoteAddr: test.peer, Header: http.Header{"X-Forwarded-For": {test.forwarded}}}
		require.Equal(t, test.want, addressOf(r, proxies), test)
	}
	_, err = ParseProxies("proxy.example")
	require.Error(t, err)
}
