package docs_test

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/spur-search/spur/internal/base/release"
)

func TestEveryFileHasTheReleasesNumber(t *testing.T) {
	assert.Regexp(t, `^\d+\.\d+\.\d+$`, release.Version())
	for file, pattern := range map[string]string{
		"CHANGELOG.md":                `\A# Changelog\s+## (\S+)`,
		"Dockerfile":                  `image\.version=(\S+)`,
		"deploy/compose.yaml":         `image: spur:(\S+)`,
		"deploy/helm/spur/Chart.yaml": `(?m)^(?:version|appVersion): (\S+)`,
		"docs/kubernetes.md":          `example\.com/spur:(\S+)`,
	} {
		found := regexp.MustCompile(pattern).FindAllStringSubmatch(read(t, file), -1)
		assert.NotEmpty(t, found, file)
		for _, match := range found {
			assert.Equal(t, release.Number, match[1], file)
		}
	}
}
