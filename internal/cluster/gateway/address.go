package gateway

import (
	"net/http"
	"net/netip"
	"slices"
	"strings"
)

// subscriberBits is the IPv6 prefix that one subscriber is usually given, and can take any address from.
const subscriberBits = 56

// ParseProxies reads addresses and CIDR ranges that are separated by commas.
func ParseProxies(list string) (proxies []netip.Prefix, err error) {
	for text := range strings.FieldsFuncSeq(list, func(r rune) bool { return r == ',' || r == ' ' }) {
		if addr, err := netip.ParseAddr(text); err == nil {
			proxies = append(proxies, netip.PrefixFrom(addr.Unmap(), addr.Unmap().BitLen()))
			continue
		}
		prefix, err := netip.ParsePrefix(text)
		if err != nil {
			return nil, err
		}
		proxies = append(proxies, prefix)
	}
	return proxies, nil
}

// addressOf says where a request comes from. Each proxy adds its client to the end of
// X-Forwarded-For, so that is read backwards, and only while the one who wrote it is trusted.
func addressOf(r *http.Request, proxies []netip.Prefix) string {
	from, _ := parseAddress(r.RemoteAddr)
	hops := strings.Split(strings.Join(r.Header["X-Forwarded-For"], ","), ",")
	for _, hop := range slices.Backward(hops) {
		client, ok := parseAddress(strings.TrimSpace(hop))
		if !ok || !isAmong(from, proxies) {
			break
		}
		from = client
	}
	if from.Is6() {
		return netip.PrefixFrom(from, subscriberBits).Masked().String()
	}
	return from.String()
}

func isAmong(addr netip.Addr, ranges []netip.Prefix) bool {
	return slices.ContainsFunc(ranges, func(r netip.Prefix) bool { return r.Contains(addr) })
}

// parseAddress takes an address with or without a port.
func parseAddress(text string) (netip.Addr, bool) {
	addr, err := netip.ParseAddr(text)
	if err != nil {
		withPort, _ := netip.ParseAddrPort(text)
		addr = withPort.Addr()
	}
	return addr.Unmap().WithZone(""), addr.IsValid()
}
