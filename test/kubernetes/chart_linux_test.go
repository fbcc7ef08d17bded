//go:build integration

// Package kubernetes_test installs the Helm chart in a real control plane, and runs its pods' commands as plain processes.
// No container is run, so nothing here tests the image, DNS, Services or real volumes.
package kubernetes_test

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
	"github.com/spur-search/spur/test/tier"
)

const chart = "../../deploy/helm/spur"

var (
	zones = []string{"east", "north", "west"}
	// podsOf are the chart's defaults.
	podsOf = map[string]int{"etcd": 3, "catalog": 3, "gateway": 3, "shard": 6}
)

// site is the chart, installed.
type site struct {
	*kubelet
	adminToken string
	pushed     int
}

func TestTheChartServesThroughARolloutAndAnEviction(t *testing.T) {
	t.Parallel()
	s := install(t)
	s.awaitReady(func() bool { return true })
	s.pushAndSearch()
	s.checkZones()
	s.checkNames()

	stopped := map[string]bool{}
	s.whileDown = func(p pod) {
		require.Len(t, s.ready(p.role()), podsOf[p.role()]-1, "only %s may be down", p.Metadata.Name)
		stopped[p.Metadata.Name] = true
		s.pushAndSearch()
	}
	upgrade, total := []string{"upgrade", "spur", chart, "--reuse-values"}, 0
	for role, pods := range podsOf {
		upgrade, total = append(upgrade, "--set", role+".args={--log-json}"), total+pods
	}
	s.run("helm", upgrade...)
	s.awaitReady(func() bool { return len(stopped) == total })
	s.checkZones()

	clear(stopped)
	for role := range podsOf {
		harness.Eventually(t, "the budget to allow one eviction", func(ctx context.Context) error { return s.evict(ctx, "spur-"+role+"-0") })
		require.ErrorContains(t, s.evict(t.Context(), "spur-"+role+"-1"), "disruption budget")
	}
	s.awaitReady(func() bool { return len(stopped) == len(podsOf) })
	s.pushAndSearch()

	s.run("helm", "upgrade", "spur", chart, "--reuse-values", "--set", "shard.pods=3")
	limit := s.run("kubectl", "get", "statefulset", "spur-shard", "--output", "jsonpath={.spec.template.spec.topologySpreadConstraints[0].maxSkew}")
	require.Equal(t, "2", limit, "two of the pods that stay may have their volumes in one zone")
}

// A rule on the differences between zones would keep a pod from the only zone that has its volume.
func TestNoRuleOfTheChartDependsOnHowManyPodsAnotherZoneHas(t *testing.T) {
	t.Parallel()
	rendered, err := exec.Command(tier.Program(t, "helm"), "template", "spur", chart, "--set", "image.repository=spur,store.url=s3://spur,store.endpoints={http://s3},publicURL=https://spur,etcd.pods=5").CombinedOutput()
	require.NoError(t, err, "%s", rendered)
	binding := regexp.MustCompile(`maxSkew: (\d+)\s+(?:minDomains: (\d+)\s+)?whenUnsatisfiable: DoNotSchedule`).FindAllStringSubmatch(string(rendered), -1)
	require.Len(t, binding, strings.Count(string(rendered), "DoNotSchedule"))
	var limits []string
	for _, rule := range binding {
		limits = append(limits, rule[1]+" of "+rule[2])
	}
	require.ElementsMatch(t, []string{"2 of 100", "1 of 100", "1 of 100", "2 of 100"}, limits, "each zone may have a third of each role's pods")
}

// install follows the guide, in a namespace that admits only restricted pods.
func install(t *testing.T) *site {
	s := &site{kubelet: newKubelet(t, startControlPlane(t)), adminToken: rand.Text()}
	s.whileDown = func(p pod) { require.FailNow(t, p.Metadata.Name+" was stopped for no reason") }
	s.addNodes()
	s.run("kubectl", "create", "namespace", namespace)
	s.run("kubectl", "label", "namespace", namespace, "pod-security.kubernetes.io/enforce=restricted")
	s.run("kubectl", "create", "secret", "generic", "spur", "--from-literal=cluster-secret="+rand.Text()+rand.Text(), "--from-literal=admin-token="+s.adminToken)
	store := harness.NewS3(t)
	s.run("kubectl", "create", "secret", "generic", "spur-store", "--from-env-file="+s.write("keys", strings.Join(store.Env, "\n")))
	s.run("helm", "install", "spur", chart, "--values", s.write("values.yaml", fmt.Sprintf(`
image: {repository: registry.example.com/spur}
store: {url: %q, endpoints: [%s]}
shards: 6
publicURL: https://spur.example.com
ingress: {enabled: true, className: nginx, tlsSecret: spur-tls}
minReadySeconds: 0
gateway: {stopNoticeSeconds: 1}`, store.NewBucket(), store.Endpoints)))
	return s
}

// addNodes makes the first zone the largest, so that only the chart's constraints spread pods evenly. Volumes never leave their zone.
func (s *site) addNodes() {
	s.must(http.MethodPost, "/apis/storage.k8s.io/v1/storageclasses", `{
		"metadata": {"name": "zonal", "annotations": {"storageclass.kubernetes.io/is-default-class": "true"}},
		"provisioner": "kubernetes.io/no-provisioner", "volumeBindingMode": "WaitForFirstConsumer"}`, nil)
	for i, zone := range append([]string{zones[0], zones[0], zones[0]}, zones...) {
		s.must(http.MethodPost, "/api/v1/nodes", fmt.Sprintf(`{
			"metadata": {"name": "node-%d", "labels": {"kubernetes.io/hostname": "node-%[1]d", %q: %q}},
			"status": {"capacity": {"cpu": "16", "memory": "64Gi", "pods": "100"}}}`, i, zoneLabel, zone), nil)
		for j := range 16 {
			s.must(http.MethodPost, "/api/v1/persistentvolumes", fmt.Sprintf(`{
				"metadata": {"name": "disk-%d-%d"},
				"spec": {"storageClassName": "zonal", "capacity": {"storage": "100Gi"}, "accessModes": ["ReadWriteOnce"], "local": {"path": "/unused"},
					"nodeAffinity": {"required": {"nodeSelectorTerms": [{"matchExpressions": [{"key": %q, "operator": "In", "values": [%q]}]}]}}}}`,
				i, j, zoneLabel, zone), nil)
		}
	}
}

// awaitReady runs the kubelet until isDone holds and every pod is ready. Each pod that is replaced renews its patience.
func (s *site) awaitReady(isDone func() bool) {
	s.t.Helper()
	for finished := false; !finished; {
		pushed := s.pushed
		harness.Eventually(s.t, "the pods", func(ctx context.Context) error {
			s.sync(ctx)
			finished = isDone()
			ready := map[string]int{}
			for role, pods := range podsOf {
				ready[role] = len(s.ready(role))
				finished = finished && ready[role] == pods
			}
			if finished || s.pushed > pushed {
				return nil
			}
			return fmt.Errorf("these are ready: %v", ready)
		})
	}
}

// admin calls any gateway that the Service would.
func (s *site) admin() *contract.Client {
	return &contract.Client{URL: s.urlOf(s.ready("gateway")[0], "http"), Token: s.adminToken}
}

// pushAndSearch requires that a push lands, and that a complete answer has every file so far.
// It may try again, but no pod starts meanwhile, so the pods that run now must do it all.
func (s *site) pushAndSearch() {
	s.t.Helper()
	s.pushed++
	push := contract.Push{Repo: fmt.Sprint("acme/repo", s.pushed), Commit: "first", Full: true, Wait: true}
	const files = 4
	for i := range files {
		push.Files = append(push.Files, contract.File{Path: fmt.Sprint(i, ".txt"), Content: fmt.Sprintln("needle", s.pushed, i)})
	}
	harness.Eventually(s.t, "a push", func(ctx context.Context) error {
		_, err := s.admin().Push(ctx, push)
		return err
	})
	harness.Eventually(s.t, "a complete answer", func(ctx context.Context) error {
		page, err := s.admin().Search(ctx, contract.Search{Query: "needle", Limit: 100})
		if err == nil && (page.Partial || len(page.Results) != files*s.pushed) {
			err = fmt.Errorf("it has %d of %d files: %+v", len(page.Results), files*s.pushed, page.Coverage)
		}
		return err
	})
}

// checkZones requires that each role is spread evenly, and that Spur knows it.
func (s *site) checkZones() {
	for role, pods := range podsOf {
		inZone := map[string]int{}
		for _, p := range s.ready(role) {
			inZone[p.Metadata.Labels[zoneLabel]]++
		}
		for _, zone := range zones {
			require.Equal(s.t, pods/len(zones), inZone[zone], "%s pods in %s", role, zone)
		}
	}
	for _, p := range append(s.ready("gateway"), s.ready("shard")...) {
		require.Contains(s.t, s.running[p.Metadata.Name].args, "--zone="+p.Metadata.Labels[zoneLabel])
		check := p.Spec.InitContainers[0]
		p.Metadata.Labels = nil
		output, err := s.initCommand(p, check).CombinedOutput()
		require.Error(s.t, err, "a pod with no zone must not start")
		require.Contains(s.t, string(output), zoneLabel)
	}
	var status api.Status
	harness.Eventually(s.t, "the status", func(ctx context.Context) error {
		body, err := s.admin().Do(ctx, http.MethodGet, "/api/v1/status", nil, nil)
		if err != nil {
			return err
		}
		return json.Unmarshal(body, &status)
	})
	require.Len(s.t, status.Machines, podsOf["shard"])
	for _, machine := range status.Machines {
		require.Equal(s.t, s.running[machine.Name].Metadata.Labels[zoneLabel], machine.Zone)
	}
}

// checkNames requires that gateways answer to the Ingress's name and the Service's, and to no other.
func (s *site) checkNames() {
	for host, wanted := range map[string]int{
		"spur.example.com": http.StatusOK, "spur:7070": http.StatusOK, "spur.search.svc:7070": http.StatusOK, "spur.search.svc.cluster.local:7070": http.StatusOK,
		"other.example.com": http.StatusForbidden,
	} {
		request, err := http.NewRequestWithContext(s.t.Context(), http.MethodGet, s.admin().URL, nil)
		require.NoError(s.t, err)
		request.Host = host
		response, err := http.DefaultClient.Do(request)
		require.NoError(s.t, err)
		require.NoError(s.t, response.Body.Close())
		require.Equal(s.t, wanted, response.StatusCode, host)
	}
}

func (s *site) evict(ctx context.Context, pod string) error {
	return s.call(ctx, http.MethodPost, namespaced+"/pods/"+pod+"/eviction", fmt.Sprintf(`{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": %q}}`, pod), nil)
}

func TestTheChartNamesWhatIsWrongWithItsValues(t *testing.T) {
	t.Parallel()
	const enough = "image.repository=spur,store.url=s3://spur,store.endpoints={https://s3.example.com}"
	render := func(values string) (string, error) {
		output, err := isolated(t, t.TempDir(), "helm", "template", "spur", chart, "--set", enough, "--set", values).CombinedOutput()
		return string(output), err
	}
	for values, complaint := range map[string]string{
		"image.repository=": "set image.repository", "store.url=": "set store.url", "store.endpoints=null": "set store.endpoints",
		"store.url=/data": "url", "ingress.enabled=true": "needs publicURL", "replicas=1": "replicas", "etcd.pods=4": "pods",
	} {
		output, err := render(values)
		require.Error(t, err, values)
		require.Contains(t, output, complaint)
	}
	output, err := render("store.secret=,serviceAccountName=reader,etcd.pods=5")
	require.NoError(t, err, output)
	require.Contains(t, output, ",spur-etcd-4=spur-etcd-4.")
	require.Contains(t, output, "--s3-role")
	require.NotContains(t, output, "secretRef")
}
