package rpc

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/spur-search/spur/internal/base/release"
)

// protocols are in every process's certificate: one for each format that its release can serve. Two processes connect if they share any.
func protocols() (names []string) {
	for format := release.OldestFormat; format <= release.Format; format++ {
		names = append(names, fmt.Sprint("protocol ", format))
	}
	return names
}

func isOwnProtocol(name string) bool { return slices.Contains(protocols(), name) }

var errOtherRelease = errors.New("the peer runs a release of Spur that can't work with this one: " +
	"upgrade by one release at a time, or stop every process, upgrade them all, and start them again")

// refusals spaces out the log's lines, as peers dial again several times a second.
var refusals = rate.Sometimes{Interval: 10 * time.Second}

func checkProtocol(conn tls.ConnectionState) error {
	if len(conn.PeerCertificates) > 0 && slices.ContainsFunc(conn.PeerCertificates[0].Subject.OrganizationalUnit, isOwnProtocol) {
		return nil
	}
	refusals.Do(func() { slog.Error("refusing a connection", "reason", errOtherRelease) })
	return errOtherRelease
}
