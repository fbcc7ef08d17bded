package gateway

import (
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
)

// HostNames says which names a gateway answers to.
//
// A page of another site can have its own name resolve to the gateway's address (DNS rebinding). The browser then takes the
// gateway for that site, and lets the page read all that needs no token. Such a request differs from an honest one only in its
// Host, which has the other site's name. No other site can have an IP address or localhost there, so those always pass.
// Any other name must be one that the gateway knows, on every address, and through a proxy too.
type HostNames struct {
	// Public are the names in the URLs that users are given.
	Public []string
	// Own are the machine's.
	Own []string
}

// ParsePublicURL returns the name in the URL at which users reach Spur.
func ParsePublicURL(address string) (name string, err error) {
	u, err := url.Parse(address)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Hostname() == "" || u.User != nil || u.RequestURI() != "/" || u.Fragment != "" {
		return "", fmt.Errorf("%q must be a scheme and a host with no path, such as https://spur.example.com", address)
	}
	return u.Hostname(), nil
}

func (names HostNames) has(host string) bool {
	plain := func(name string) string { return strings.ToLower(strings.TrimSuffix(name, ".")) }
	name := plain((&url.URL{Host: host}).Hostname())
	if _, err := netip.ParseAddr(name); err == nil {
		return true
	}
	if host == "" || name == "localhost" || strings.HasSuffix(name, ".localhost") {
		return true
	}
	isName := func(known string) bool { return known != "" && plain(known) == name }
	return slices.ContainsFunc(names.Public, isName) || slices.ContainsFunc(names.Own, isName)
}

// checkHost refuses a request that was meant for another site.
func (d *door) checkHost(r *http.Request) error {
	if d.cfg.Names.has(r.Host) {
		return nil
	}
	return api.Errorf(api.CodeForbidden, "If users reach Spur by that name, start it with that name in --public-url.", "this server doesn't answer to the name %.100q", r.Host)
}
