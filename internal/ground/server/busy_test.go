package server

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"lodestar/api"
)

func TestAReplicaIsBusyOnlyWhileTheNamedRequestIsUnderWay(t *testing.T) {
	working := &jobs{byName: map[string]int{}}
	isBusy := func(name string) bool {
		answer, question := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil)
		question.SetPathValue("name", name)
		working.ServeHTTP(answer, question)
		return answer.Body.Len() > 0
	}
	request := httptest.NewRequest(http.MethodPost, "/v1/generations", nil)
	request.Header.Set(api.JobHeader, "mine")
	var during, another bool
	working.noting(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { during, another = isBusy("mine"), isBusy("other") })).ServeHTTP(nil, request)
	if !during || another || isBusy("mine") || len(working.byName) > 0 {
		t.Errorf("it was busy: %v, with another: %v, and keeps %v", during, another, working.byName)
	}
}
