package kubernetes

import (
	"errors"
	"net/http"
	"os"
	"regexp"
	"strings"

	"lodestar/internal/runtime/kube"
)

const rbac = "rbac.authorization.k8s.io"

// limited is a machine whose account has only some rights, such as "get,patch configmaps".
func (m *machine) limited(account string, rights ...string) *machine {
	var rules []any
	for _, right := range rights {
		verbs, resources, _ := strings.Cut(right, " ")
		rules = append(rules, kube.Object{"apiGroups": []any{"*"}, "verbs": strings.Split(verbs, ","), "resources": strings.Split(resources, ",")})
	}
	m.byHand("serviceaccounts", account, nil, kube.Object{})
	m.byHand(rbac+"/roles/", account, nil, kube.Object{"rules": rules})
	m.byHand(rbac+"/rolebindings/", account, nil, kube.Object{
		"roleRef": kube.Object{"apiGroup": rbac, "kind": "Role", "name": account}, "subjects": []any{kube.Object{"kind": "ServiceAccount", "name": account}},
	})
	token := m.k.Send(http.MethodPost, m.path("serviceaccounts/"+account)+"/token", kube.Object{"spec": kube.Object{}}).Text("status", "token")
	config := regexp.MustCompile(`token: \w+`).ReplaceAllLiteral(must(os.ReadFile(m.kubeconfig)), []byte("token: "+token))
	must(0, os.WriteFile(m.kubeconfig+account, config, 0o600))
	limited := newMachine(m.t, m.k, m.kubeconfig+account)
	limited.releases = m.releases
	// The server learns of rights from a cache, which lags.
	m.k.Await("the rights of "+account, func() bool {
		_, err := limited.client.Version(m.t.Context(), kube.Ref{APIVersion: "v1", Kind: "ConfigMap", Namespace: m.app, Name: "any"})
		return err == nil
	})
	return limited
}

func aRefusalIsNeverTakenForAbsence(m *machine) {
	secret := object("v1", "Secret", "web", "")
	m.settle(1, configMap("web"), secret)
	blind := m.limited("blind", "* configmaps")
	blind.fails(`secrets "web" is forbidden`, 2, configMap("web"), secret)
	last := blind.driven(3, configMap("web")).lastGood().until("a verdict", isFinal)
	m.equal("the health of a version that cannot prune, and whether it says so", []any{last.Verdict, errors.Is(last.Untidy, kube.ErrForbidden)}, "[<nil> true]")
	for _, on := range []*machine{blind, m.limited("keeping", "* configmaps", "get secrets")} {
		if err := on.removal(4, true).until("a verdict", isFinal).Verdict; !errors.Is(err, kube.ErrForbidden) {
			m.t.Errorf("a purge that may not delete: %v", err)
		}
	}
	m.are(true, "secrets/web")
	m.withdraw(4, true)
	m.are(false, "secrets/web", "configmaps/web", "configmaps/lodestar.refused")
}

func aNarrowAccountDoesWhatItMay(m *machine) {
	m.byHand("configmaps", "given", kube.Object{ownerLabel: m.app}, kube.Object{})
	narrow := m.limited("narrow", "* configmaps,statefulsets")
	narrow.settle(1, storing(1), configMap("given"), configMap("old"))
	for _, warning := range []string{"no revert will restore it", "no purge will delete the claims"} {
		m.equal("whether the log says "+warning, strings.Contains(narrow.Log(m.app), warning), "true")
	}
	narrow.settle(2, storing(1), configMap("given"))
	m.are(false, "configmaps/old")
	narrow.withdraw(3, false)
	m.are(false, "apps/statefulsets/web", "configmaps/given")
	m.are(true, "persistentvolumeclaims/data-web-0")
}
