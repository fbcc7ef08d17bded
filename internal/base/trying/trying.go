// Package trying switches settings of the fan-out by the wall clock, so that one run compares them all under the same noise.
// Nothing is switched unless the file /tmp/spur-try exists, or the one that SPUR_TRY names.
package trying

import (
	"cmp"
	"os"
	"sync/atomic"
	"time"
)

// Setting is on in about half of all slots of 500 ms, whatever the others are.
type Setting uint

// The settings.
const (
	HalfGap Setting = iota
	HalfGapAgain
	RestLatePeers
	HedgeAtBulk
	DepartTogether
	ShortGroupWait
	NoProvisional
	NoBeginAhead
	EarlyRaces
	NoBypass
	NamesAhead
	BoldProvisional
	ManyHedges
	FewerOwners
)

var enabled atomic.Bool

// Watch follows the file.
func Watch() {
	for {
		_, err := os.Stat(cmp.Or(os.Getenv("SPUR_TRY"), "/tmp/spur-try"))
		enabled.Store(err == nil)
		time.Sleep(time.Second)
	}
}

// On reports whether a setting is on now.
func On(s Setting) bool {
	if !enabled.Load() {
		return false
	}
	z := uint64(time.Now().UnixMilli()/500) * 0x9e3779b97f4a7c15
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return (z^z>>31)>>s&1 == 1
}
