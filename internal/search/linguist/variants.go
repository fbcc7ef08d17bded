package linguist

import (
	"bytes"
	"slices"

	"github.com/go-enry/go-enry/v2/data"
)

// variedNames are the files that Linguist knows by name, and of which projects keep variants such as Dockerfile.prod.
var variedNames = []string{
	"Brewfile", "Caddyfile", "Containerfile", "Dockerfile", "Earthfile", "GNUmakefile", "Gemfile", "Jenkinsfile", "Justfile", "Makefile",
	"Procfile", "Tiltfile", "Vagrantfile", "justfile", "makefile",
}

// InEveryVariant is a part of every name to which OfVariant gives a language.
const InEveryVariant = "file"

// OfVariant returns the language of a file that is called as a known one is, with a suffix. Otherwise it returns "".
// It is for files that have no language of their own, so that Dockerfile.md stays Markdown.
func OfVariant(path []byte) string {
	name := path[bytes.LastIndexByte(path, '/')+1:]
	end := bytes.IndexAny(name, ".-_")
	if end < 0 || !slices.Contains(variedNames, string(name[:end])) {
		return ""
	}
	return data.LanguagesByFilename[string(name[:end])][0]
}

// HasVariants reports whether OfVariant can give a language.
func HasVariants(language string) bool {
	return slices.ContainsFunc(variedNames, func(name string) bool { return data.LanguagesByFilename[name][0] == language })
}
