//go:build !linux

package etcd

import (
	"net"
	"time"
)

func limitUnacknowledged(*net.ListenConfig, time.Duration) {}
