package mirror

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/limits"
	"github.com/spur-search/spur/internal/search/text"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

// maxList holds a million URLs.
const maxList = 128 << 20

// source is what the user named: a URL, a file of URLs, or a folder of repositories.
type source struct {
	// label has no credentials, so a changed password leaves it the same source.
	label string
	// dir holds what is kept about its repositories.
	dir  string
	list func() ([]target, error)
}

// target is a repository to keep in step.
type target struct {
	name string
	// Either remote is set, or path is that of a repository on this machine.
	remote remote
	path   string
	from   *source
}

// key is the name as the server compares it.
func (t target) key() string { return strings.ToLower(t.name) }

func (t target) origin() string { return t.remote.url + t.path }

func newSource(arg string, config Config) (*source, error) {
	path, err := filepath.Abs(arg)
	if err != nil {
		return nil, err
	}
	s := &source{label: path}
	switch info, statErr := os.Stat(path); {
	case statErr == nil && info.IsDir():
		s.list = func() ([]target, error) { return readFolder(path) }
	case statErr == nil && info.Mode().IsRegular():
		s.list = func() ([]target, error) { return readList(path) }
	case statErr == nil:
		return nil, fmt.Errorf("%s is not a regular file, so it can't be read again for each pass", arg)
	case !strings.ContainsAny(arg, ":@"):
		return nil, statErr
	default:
		r, err := parseRemote(arg)
		if err != nil {
			return nil, err
		}
		s.label, s.list = r.url, func() ([]target, error) { return []target{{name: r.name(), remote: r}}, nil }
	}
	s.dir = filepath.Join(config.Data, fmt.Sprintf("%.8x", sha256.Sum256([]byte(config.Client.Server()+"\n"+s.label))))
	return s, nil
}

func readFolder(path string) ([]target, error) {
	found, err := gitpush.Discover([]string{path})
	var targets []target
	for _, repo := range found.Sources {
		if repo.IsGit() {
			targets = append(targets, target{name: repo.Name, path: repo.Path})
		}
	}
	return targets, err
}

func readList(path string) ([]target, error) {
	if info, err := os.Stat(path); err == nil && info.Size() > maxList {
		return nil, fmt.Errorf("%s is over %d MiB; is it a list of git URLs?", path, maxList>>20)
	}
	raw, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	list := text.Decode(raw)
	if list.Binary {
		return nil, fmt.Errorf("%s is not text; save the list as UTF-8", path)
	}
	var targets []target
	for i, line := range strings.Split(strings.ReplaceAll(string(list.Bytes), "\r", "\n"), "\n") {
		fields := strings.Fields(line)
		if comment := slices.IndexFunc(fields, func(f string) bool { return f[0] == '#' }); comment >= 0 {
			fields = fields[:comment]
		}
		if len(fields) == 0 {
			continue
		}
		t, err := parseLine(fields)
		if err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", path, i+1, err)
		}
		targets = append(targets, t)
	}
	return targets, nil
}

// parseLine reads "URL [OWNER/NAME]".
func parseLine(fields []string) (target, error) {
	r, err := parseRemote(fields[0])
	if err != nil || len(fields) == 1 {
		return target{name: r.name(), remote: r}, err
	}
	if len(fields) > 2 || limits.CheckRepoName(fields[1]) != nil {
		return target{}, errors.New("only a repository name such as acme/api, or a # comment, may follow the URL")
	}
	return target{name: fields[1], remote: r}, nil
}

// plan is every repository to keep in step, by key.
type plan map[string]target

// makePlan fails as a whole, so that nothing is deleted for a list that was only partly understood.
func makePlan(sources []*source) (plan, error) {
	p := plan{}
	for _, s := range sources {
		targets, err := s.list()
		if err != nil {
			return nil, err
		}
		if len(targets) == 0 {
			// An unmounted volume and a list that is being rewritten look like this too.
			return nil, fmt.Errorf("%s holds no git repositories; to remove the last one from the index, use 'spur repo delete'", s.label)
		}
		for _, t := range targets {
			t.from = s
			other, taken := p[t.key()]
			if !taken {
				p[t.key()] = t
			} else if !t.sameRepo(other) {
				return nil, fmt.Errorf("%s and %s would both be %s; in a list, put another OWNER/NAME after one of them", other.origin(), t.origin(), t.name)
			}
		}
	}
	return p, nil
}

func (t target) sameRepo(other target) bool {
	return t.path == other.path && t.remote.host == other.remote.host && t.remote.path == other.remote.path
}
