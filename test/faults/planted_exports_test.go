//go:build linux && stress

package faults

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/spur-search/spur/internal/lab/checker"
	"github.com/spur-search/spur/internal/lab/checker/contract"
)

// withClosing forwards the request, and lets change at the answer's last line if it is an export.
func (e exchange) withClosing(change func(*contract.Closing)) ([]byte, error) {
	answer, err := e.forward(e.body)
	start := bytes.LastIndexByte(bytes.TrimSpace(answer), '\n') + 1
	var closing contract.Closing
	if err != nil || e.path != "/api/v1/export" || json.Unmarshal(answer[start:], &closing) != nil {
		return answer, err
	}
	change(&closing)
	line, err := json.Marshal(closing)
	return append(answer[:start], line...), err
}

func hidesLostAccess(e exchange) ([]byte, error) {
	return e.withClosing(func(closing *contract.Closing) {
		closing.Reasons = slices.DeleteFunc(closing.Reasons, func(reason string) bool { return reason == contract.ReasonAccessLost })
		closing.Partial = len(closing.Reasons) > 0
	})
}

func namesNoDefaultBranch(e exchange) ([]byte, error) {
	return e.withClosing(func(closing *contract.Closing) {
		closing.Refs = slices.DeleteFunc(closing.Refs, func(name string) bool { return !strings.Contains(name, ":") })
	})
}

func countsOneTooMany(e exchange) ([]byte, error) {
	answer, err := e.forward(e.body)
	var count contract.Count
	if err != nil || e.path != "/api/v1/count" || json.Unmarshal(answer, &count) != nil || len(count.Groups) == 0 {
		return answer, err
	}
	count.Files++
	count.Groups[0].Files++
	return json.Marshal(count)
}

func TestTheCheckerCatchesPlantedFaultsOfExportsAndRefs(t *testing.T) {
	tr := begin(t, 66, minimal(2, 1))
	unnamed := plant("searched and not named", namesNoDefaultBranch, checker.RuleSearched)
	unnamed.hasRefs = true
	tr.catches(200, func() {}, unnamed,
		plant("silent loss in an export", hidesLostAccess, checker.RuleComplete),
		plant("count off by one", countsOneTooMany, checker.RuleCount))
}
