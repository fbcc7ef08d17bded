package pushtest

import (
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"time"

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
	s.syncs[sync] = api.Sync{
		Name: sync, Source: report.Source, StaleAfterSeconds: report.StaleAfterSeconds, LastReport: time.Now(),
		LastChecked: report.LastChecked, Failing: report.Failing,
	}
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

func (s *Server) setWait(r *http.Request, body *json.Decoder) (any, *api.Error) {
	name := r.PathValue("name")
	var wait api.Wait
	if body.Decode(&wait) != nil || s.repos[name] == nil {
		return nil, errInvalid
	}
	s.repos[name].setWait(wait.For)
	return api.SyncName{Name: name}, nil
}

func (r *repo) setWait(awaited api.Awaited) {
	if r.Sync == "" {
		r.Stale, r.SyncError = awaited != "", string(awaited)
	}
}

func (s *Server) listSyncs(*http.Request, *json.Decoder) (any, *api.Error) {
	return api.SyncList{Syncs: slices.Collect(maps.Values(s.syncs))}, nil
}

// AgeReports makes every sync's last report older.
func (s *Server) AgeReports(by time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for name, sync := range s.syncs {
		sync.LastReport = sync.LastReport.Add(-by)
		s.syncs[name] = sync
	}
}
