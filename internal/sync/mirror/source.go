package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/base/secret"
	"github.com/spur-search/spur/internal/search/text"
	"github.com/spur-search/spur/internal/sync/forge"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

const (
	// maxList holds a million URLs.
	maxList = 128 << 20
	// lockSuffix makes the name of a source's lock from that of its folder.
	lockSuffix = ".lock"
)

// source is what the user named: a URL, a file of URLs, a folder of repositories, or an organisation.
type source struct {
	// label has no credentials, so a changed password leaves it the same source.
	label string
	// resolved is the label without links, if that is a path that exists.
	resolved string
	// id stands for it in the origins of the repositories that it has pushed.
	id string
	// runner tells it from a source with the same label on another machine. It is the hash of a machine's name.
	runner atomic.Pointer[string]
	// dir holds what is kept about its repositories.
	dir string
	// list returns all that it holds now.
	list func() ([]target, error)
	// single says that it is one repository, which therefore never leaves it.
	single bool
	// targets are from the last time that it could be read, and err is why it couldn't be the last time that was tried.
	targets []target
	err     error
	// unlisted is set if targets has some organisations only as an earlier listing gave them, or not at all.
	unlisted *forge.UnlistedError
	// isLoaded says that its records have been read.
	isLoaded bool
	health   health
	// org is set if it is an organisation, which its host lists.
	org *forge.Org
	// sshFolders has the sshKey, with a slash at its end, of each path under which ssh has been known to reach an organisation's repositories.
	sshFolders map[string]bool
	// warnedOfTwin is set once the user has heard of a source with the same label on another machine.
	warnedOfTwin atomic.Bool
	// lookedForLeftOut is set once a folder has been searched for repositories that it leaves out.
	lookedForLeftOut atomic.Bool
	// mayTakeOver is set until --once --repo has had its effect.
	mayTakeOver atomic.Bool
}

func newSource(ctx context.Context, arg string, config Config) (*source, error) {
	path, err := filepath.Abs(arg)
	if err != nil {
		return nil, err
	}
	s := &source{label: path}
	switch info, statErr := os.Stat(path); {
	case config.Repo != "":
		if statErr == nil && info.IsDir() {
			arg = path
		}
		r, err := parseRemote(arg)
		if err != nil || (statErr == nil && !info.IsDir()) {
			return nil, errors.New("--repo names one repository, so give its URL or its folder")
		}
		s.mayTakeOver.Store(!config.IsService)
		s.label, s.single, s.list = r.url, true, only(target{name: config.Repo, named: true, takeOver: true, remote: r})
	case statErr == nil && info.IsDir():
		s.list = func() ([]target, error) { return s.readFolder(ctx, config) }
	case statErr == nil && info.Mode().IsRegular():
		s.list = func() ([]target, error) { return readList(path) }
	case statErr == nil:
		s.list = failing(fmt.Errorf("%s is not a regular file, so it can't be read again for each pass", arg))
	case !strings.ContainsAny(arg, ":@"), filepath.IsAbs(arg):
		s.list = failing(statErr)
	default:
		r, err := parseRemote(arg)
		if err != nil {
			s.label = secret.WithoutLogin(arg)
			s.list = failing(fmt.Errorf("%s is no file or folder: %w", s.label, err))
			break
		}
		s.label, s.single, s.list = r.url, true, only(target{name: r.name(), remote: r})
	}
	s.locate(config)
	return s, nil
}

// read lists the source again. If that fails, it keeps its last listing.
func (s *source) read() {
	s.resolved, _ = filepath.EvalSymlinks(s.label) // A URL has none.
	targets, err := s.list()
	s.unlisted, _ = errors.AsType[*forge.UnlistedError](err)
	if s.unlisted != nil {
		err = nil
		for _, t := range s.targets {
			if s.leavesOut(t.remote.key()) {
				t.isOld = true
				targets = append(targets, t)
			}
		}
	}
	if err == nil && len(targets) == 0 && s.org == nil {
		// An unmounted volume and a list that is being rewritten look like this too.
		err = fmt.Errorf("%s holds no git repositories; to remove the last one from the index, use 'spur repo delete'", s.label)
	}
	s.err = cmp.Or(err, checkNames(targets, map[string]target{}))
	if s.err != nil {
		return
	}
	s.targets = targets
	if s.org != nil {
		s.noteSSHFolders(targets)
	}
}

// keepsAll reports a source that lists all that it has ever had.
func (s *source) keepsAll() bool { return s.single && s.err == nil }

// syncName is the name under which it reports to the server.
func (s *source) syncName() string { return s.id + *s.runner.Load() }

// failing is the list of a source that can't be read.
func failing(err error) func() ([]target, error) {
	return func() ([]target, error) { return nil, err }
}

// locate sets id and dir, which follow from the label, and the runner that it has until the server knows better.
func (s *source) locate(config Config) {
	s.id, s.dir = hash(s.label), config.dirOf(s.label)
	s.runner.Store(new(ownRunner()))
}

// dirOf returns the part of the data folder for the source with a label.
func (c Config) dirOf(label string) string {
	return filepath.Join(c.Data, hash(c.Client.Server()+"\n"+label))
}

func only(t target) func() ([]target, error) {
	return func() ([]target, error) { return []target{t}, nil }
}

// readFolder leaves out the mirror's own clones, which lie under its data folder.
func (s *source) readFolder(ctx context.Context, config Config) ([]target, error) {
	found, err := gitpush.Discover(ctx, []string{s.label})
	if !s.lookedForLeftOut.Swap(true) {
		leftOut := slices.DeleteFunc(found.LeftOutRepos(ctx), func(path string) bool { return isClone(path, config.Data) })
		if len(leftOut) > 0 {
			config.Log.Warn("the repositories in hidden or ignored folders are left out; to mirror one, give its path", "such as", leftOut)
		}
	}
	for _, path := range found.Hung {
		config.Log.Warn("git hangs in a work tree, so any repositories inside that are left out", "path", path)
	}
	repeats := slices.Clone(found.Repeats)
	for _, ways := range gitpush.ByPlace(found.Sources) {
		repeats = append(repeats, ways[1:]...)
	}
	var targets []target
	for _, repo := range slices.Concat(found.Sources, found.Repeats) {
		if repo.IsGit() && !isClone(repo.Path, config.Data) {
			isRepeat := slices.Contains(repeats, repo)
			targets = append(targets, target{
				name: repo.Name, path: repo.Path, pathName: repo.Name,
				isNested: repo.IsNested, isFound: repo.IsFound, isRepeat: isRepeat,
			})
		}
	}
	return targets, err
}

// pathOf returns the path of a place that lies in the source's folder, or else "".
func (s *source) pathOf(place string) string {
	below, isInside := strings.CutPrefix(gitpush.FolderOf(place), s.resolved+"/")
	if s.resolved == "" || !isInside {
		return ""
	}
	return filepath.Join(s.label, below)
}

// isClone reports a path in the folder of one of data's sources, through whichever links.
func isClone(path, data string) bool {
	above, aboveErr := os.Stat(filepath.Dir(filepath.Dir(path)))
	own, ownErr := os.Stat(data)
	_, lockErr := os.Stat(filepath.Dir(path) + lockSuffix)
	return errors.Join(aboveErr, ownErr, lockErr) == nil && os.SameFile(above, own)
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
	if err != nil {
		return target{}, err
	}
	if len(fields) == 1 {
		return target{name: r.name(), remote: r}, nil
	}
	if len(fields) > 2 || limits.CheckRepoName(fields[1]) != nil {
		return target{}, errors.New("only a repository name such as acme/api, or a # comment, may follow the URL")
	}
	return target{name: fields[1], named: true, remote: r}, nil
}
