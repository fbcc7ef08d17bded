package forge

import (
	"regexp"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
)

// Topics are a repository's topics as Spur keeps them, joined by commas so that a Repo can be compared.
type Topics string

// notInTopics matches what GitLab and Gitea allow in a topic and Spur doesn't, as far as a hyphen can stand for it.
var notInTopics = regexp.MustCompile(`[[:punct:] ]`)

// TopicsOf writes "Machine Learning" as machine-learning, and "node.js" as node-js. It leaves out those with letters beyond
// ASCII, which would all look alike, and any past the limit.
func TopicsOf(onHost []string) Topics {
	var topics []string
	for _, topic := range onHost {
		topic = notInTopics.ReplaceAllString(strings.ToLower(topic), "-")
		if limits.CheckTopic(topic) == nil {
			topics = append(topics, topic)
		}
	}
	slices.Sort(topics)
	topics = slices.Compact(topics)
	return Topics(strings.Join(topics[:min(len(topics), api.MaxTopics)], ","))
}

// List is never nil, so that it clears a repository's topics in a patch.
func (t Topics) List() []string {
	if t == "" {
		return []string{}
	}
	return strings.Split(string(t), ",")
}
