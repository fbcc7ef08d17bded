package follow

import (
	"bytes"
	"cmp"
	"go/build"
	"io"
	"path"
	"regexp"
)

// platform is what a file of Go is built for. Of a name's definitions, those for the clicked file's go first.
type platform struct{ system, processor string }

var platformInName = regexp.MustCompile(`(?:_(aix|android|darwin|dragonfly|\w{3,4}bsd|illumos|ios|js|linux|plan9|solaris|wasip1|windows|zos))?` +
	`(?:_(386|amd64|arm|arm64|loong64|mips[0-9le]*|ppc[0-9le]*|riscv64|s390x|sparc64|wasm))?(?:_test)?\.go$`)

// platformOf goes by a file's name, and otherwise takes the commonest.
func platformOf(file string) platform {
	var named platform
	if found := platformInName.FindStringSubmatch(file); found != nil {
		named = platform{found[1], found[2]}
	}
	return platform{cmp.Or(named.system, "linux"), cmp.Or(named.processor, "amd64")}
}

// files returns a regex for the paths that name the platform, or none at all.
func (p platform) files() string {
	return `(_(unix|` + p.system + `)(_` + p.processor + `)?|(^|/)[^_/]+(_` + p.processor + `)?)\.go$`
}

func (p platform) fitsName(file string) bool { return p.matches(file, nil) }

// builds goes by a file's name, and by what precedes its package clause.
func (p platform) builds(s *source) bool {
	const longestHead = 8 << 10
	return p.matches(s.Path, s.text[:min(s.at(0).start, longestHead)])
}

func (p platform) matches(file string, head []byte) bool {
	context := build.Context{
		GOOS: p.system, GOARCH: p.processor, Compiler: "gc", CgoEnabled: true, ReleaseTags: build.Default.ReleaseTags,
		OpenFile: func(string) (io.ReadCloser, error) {
			return io.NopCloser(bytes.NewBufferString(string(head) + "\npackage p\n")), nil
		},
	}
	matches, err := context.MatchFile("", path.Base(file))
	return matches && err == nil
}
