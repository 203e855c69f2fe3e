package kube

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"regexp"
)

// An APIService has the server pass a group's requests on to a workload. When that is down, the
// server answers 503 for the one group. Like a webhook's failure, that may be a release's doing.

var (
	groupPath = regexp.MustCompile(`^/apis/([^/?]+\.[^/?]+)/([^/?]+)`)
	// The server says these when it knows that the service is down, and when it finds so.
	aggregatorsWords = regexp.MustCompile(`^(service unavailable\n$|error trying to reach service)`)
)

// unlessAggregated makes an outage ErrNotYet if it is only that of an aggregated API. A balancer's
// 503 must stay an outage, so it takes two signs of three: the words, the server's mark on the
// answer, and the APIService itself, which the account may have no right to read.
func (c *Client) unlessAggregated(ctx context.Context, path string, err error) error {
	r, _ := errors.AsType[refusal](err)
	group := groupPath.FindStringSubmatch(path)
	if r.code != http.StatusServiceUnavailable || group == nil || !r.fromAggregator && !r.throughServer {
		return err
	}
	name := group[2] + "." + group[1]
	if !r.fromAggregator || !r.throughServer {
		service, _ := c.send(ctx, http.MethodGet, "/apis/apiregistration.k8s.io/v1/apiservices/"+name, nil)
		if service.Map("spec", "service") == nil {
			return err
		}
	}
	return NotYet(fmt.Errorf("the APIService %s is down: %s", name, r.message))
}
