package limits

import "regexp"

var hostPattern = regexp.MustCompile(`^(\w[\w.-]*|[0-9a-fA-F]*:[0-9a-fA-F]*:[0-9a-fA-F:.]*)$`)

// IsHost admits DNS names and IP addresses. Those are safe in a folder's name and in a command.
func IsHost(name string) bool { return hostPattern.MatchString(name) }
