package wire

import "github.com/spur-search/spur/internal/base/release"

// OwnRelease describes this process.
func OwnRelease() *Release {
	return &Release{Version: release.Version(), Format: release.Format, Started: release.Started()}
}
