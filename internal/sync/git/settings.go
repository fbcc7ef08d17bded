package git

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// setting is one value of git's configuration. scope is system, global, local, worktree or command.
type setting struct{ scope, key, value string }

// settings returns all that apply in the repository, in git's order, with the files that they include.
func (r Repo) settings(ctx context.Context) (all []setting, _ error) {
	listing, err := r.Run(ctx, "config", "--list", "--show-scope", "-z")
	for pair := range slices.Chunk(strings.Split(listing, "\x00"), 2) {
		if len(pair) < 2 {
			break
		}
		key, value, hasValue := strings.Cut(pair[1], "\n")
		if !hasValue {
			value = "true"
		}
		all = append(all, setting{scope: pair[0], key: key, value: value})
	}
	return all, err
}

var (
	includeKey  = regexp.MustCompile(`^include(if\..*)?\.path$`)
	headerKey   = regexp.MustCompile(`^http(\..*)?\.extraheader$`)
	redirectKey = regexp.MustCompile(`^http(\..*)?\.followredirects$`)
)

// isBorrowed reports the user's own settings, and a login that CI has left in a clone as a header, with the settings that keep a login from a server. No other
// setting of the clone's is safe to take: it may name a program, or lead the origin's URL to another server.
func (s setting) isBorrowed() bool {
	switch s.scope {
	case "system", "global":
		return !includeKey.MatchString(s.key)
	case "local", "worktree":
		if redirectKey.MatchString(s.key) {
			return slices.Contains([]string{"false", "no", "off", "0"}, strings.ToLower(s.value))
		}
		// An empty header takes back the earlier ones.
		return headerKey.MatchString(s.key) && (s.value == "" || strings.HasPrefix(strings.ToLower(s.value), "authorization:"))
	}
	return false
}

// borrowSettings adds the settings that the scratch repository would otherwise miss, such as those under
// an includeIf for the clone's folder. They go in the environment, since they may be secret. Git before 2.31 ignores them.
func (u *Upstream) borrowSettings(ctx context.Context, clone Repo) error {
	wanted, err := clone.settings(ctx)
	if err != nil {
		return err
	}
	present, err := u.settings(ctx)
	count, _ := strconv.Atoi(os.Getenv("GIT_CONFIG_COUNT")) // The user's own come first, if there are any.
	for _, s := range wanted {
		if s.isBorrowed() && !slices.Contains(present, s) {
			u.Env = append(u.Env, fmt.Sprintf("GIT_CONFIG_KEY_%d=%s", count, s.key), fmt.Sprintf("GIT_CONFIG_VALUE_%d=%s", count, s.value))
			count++
		}
	}
	u.Env = append(u.Env, fmt.Sprint("GIT_CONFIG_COUNT=", count))
	return err
}
