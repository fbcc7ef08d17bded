package checker

import (
	"net/http"
	"testing"

	"github.com/spur-search/spur/internal/lab/checker/contract"
)

// pushOnly records the first push of a second repository, with the pusher's token.
func (s *story) pushOnly(name string, files ...contract.File) *write {
	w := s.push("p1", "", files...)
	w.Repo, w.Name, w.Push.Repo, w.Ack.Repo, w.PushOnly = 2, name, name, name, true
	return w
}

func TestPushTokensAreJudged(t *testing.T) {
	sent := file("f", "sent")
	named := func(content string) contract.File { return contract.File{Path: "g", Blob: contract.BlobID(content)} }
	for name, c := range map[string]struct {
		broken []Rule
		tell   func(*story)
	}{
		"its own owner":            {nil, func(s *story) { s.pushOnly("ns-a/r", sent, named("sent")) }},
		"another owner refuses":    {nil, func(s *story) { s.pushOnly("ns-b/r", sent).refused(http.StatusForbidden, "forbidden") }},
		"its own owner refuses":    {[]Rule{RuleToken}, func(s *story) { s.pushOnly("ns-a/r", sent).refused(http.StatusForbidden, "forbidden") }},
		"another owner accepts":    {[]Rule{RuleToken}, func(s *story) { s.pushOnly("ns-b/r", sent) }},
		"content that it borrowed": {[]Rule{RuleToken}, func(s *story) { s.pushOnly("ns-a/r", named("word a1")) }},
		"what the path holds": {[]Rule{RuleToken}, func(s *story) {
			s.pushOnly("ns-a/r", sent)
			w := s.push("p2", "p1", contract.File{Path: "f", Blob: contract.BlobID("sent")})
			w.Repo, w.Name, w.Push.Repo, w.Ack.Repo, w.PushOnly = 2, "ns-a/r", "ns-a/r", "ns-a/r", true
		}},
		"it reads a file": {[]Rule{RuleToken}, func(s *story) { s.read(read{User: pusher, Path: "a", Text: []byte("word a1")}) }},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory()
			c.tell(s)
			s.requireBroken(t, c.broken...)
		})
	}
}

func TestOnlyARecoveryLetsAPushTokensRepeatBeRefused(t *testing.T) {
	for recovers, broken := range map[bool][]Rule{true: nil, false: {RuleDurable}} {
		s := newStory()
		first := s.pushOnly("ns-a/r", file("f", "sent"))
		if recovers {
			s.events = append(s.events, event{Recovery: &recovery{window: s.call().window}})
		}
		repeat := *first
		repeat.call = s.call()
		s.events = append(s.events, event{Write: &repeat})
		repeat.refused(http.StatusConflict, "base_mismatch")
		s.requireBroken(t, broken...)
	}
}

func TestAPushTokensGuessMustBeRefused(t *testing.T) {
	for isRefused, broken := range map[bool][]Rule{true: nil, false: {RuleToken}} {
		s := newStory()
		guess := *s.pushOnly("ns-a/r", file("f", "sent"))
		guess.call, guess.Guessed = s.call(), true
		s.events = append(s.events, event{Write: &guess})
		if isRefused {
			guess.refused(http.StatusConflict, "base_mismatch")
		}
		s.requireBroken(t, broken...)
	}
}
