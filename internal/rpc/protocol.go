package rpc

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/time/rate"
)

// protocol is in every process's certificate. It changes when a process that ignored
// a new field of a message could give a wrong answer.
const protocol = "protocol 5"

var errOtherRelease = errors.New("the peer runs a release of Spur that can't work with this one: stop every process, upgrade them all, and start them again")

// refusals spaces out the log's lines, as peers dial again several times a second.
var refusals = rate.Sometimes{Interval: 10 * time.Second}

func checkProtocol(conn tls.ConnectionState) error {
	if len(conn.PeerCertificates) > 0 && slices.Contains(conn.PeerCertificates[0].Subject.OrganizationalUnit, protocol) {
		return nil
	}
	refusals.Do(func() { slog.Error("refusing a connection", "reason", errOtherRelease) })
	return errOtherRelease
}
