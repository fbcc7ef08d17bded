package pushtest

import (
	"encoding/json"
	"net/http"
	"slices"

	"github.com/spur-search/spur/api"
)

// Report returns the last report whose source is this one.
func (s *Server) Report(source string) api.SyncReport {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.reports[source]
}

func (s *Server) reportSync(r *http.Request, body *json.Decoder) (any, *api.Error) {
	sync := r.PathValue("name")
	var report api.SyncReport
	if body.Decode(&report) != nil {
		return nil, errInvalid
	}
	s.reports[report.Source] = report
	for name, repo := range s.repos {
		switch {
		case repo.Sync == sync && slices.Contains(report.Remove, name):
			repo.Sync, repo.SyncError = "", ""
		case repo.Sync == sync || slices.Contains(report.Add, name):
			repo.Sync, repo.LastChecked, repo.SyncError = sync, report.LastChecked, report.Error
		}
	}
	for _, failure := range report.Failing {
		if repo := s.repos[failure.Repo]; repo != nil && repo.Sync == sync {
			repo.LastChecked, repo.SyncError = failure.LastChecked, failure.Error
		}
	}
	return api.SyncName{Name: sync}, nil
}
