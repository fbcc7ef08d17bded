//go:build integration

package kubernetes_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

const (
	namespace  = "search"
	namespaced = "/api/v1/namespaces/" + namespace
	zoneLabel  = "topology.kubernetes.io/zone"
	roleLabel  = "app.kubernetes.io/component"
)

// pod and container have the fields that the kubelet acts on.
type pod struct {
	Metadata struct {
		Name, UID, DeletionTimestamp string
		Labels                       map[string]string
	}
	Spec struct {
		NodeName                   string
		InitContainers, Containers []container
		Volumes                    []struct {
			Name                  string
			Secret                struct{ SecretName string }
			PersistentVolumeClaim struct{ ClaimName string }
		}
	}
}

type container struct {
	Command, Args []string
	Env           []struct {
		Name, Value string
		ValueFrom   struct {
			FieldRef         struct{ FieldPath string }
			ResourceFieldRef struct{ Resource string }
		}
	}
	EnvFrom []struct{ SecretRef struct{ Name string } }
	Ports   []struct {
		Name          string
		ContainerPort int
	}
	Resources                     struct{ Requests map[string]string }
	VolumeMounts                  []struct{ Name, MountPath string }
	LivenessProbe, ReadinessProbe probe
}

type probe struct {
	HTTPGet struct{ Path, Port string }
}

func (p pod) role() string { return p.Metadata.Labels[roleLabel] }

// kubelet stands in for every node's kubelet, and for DNS. It runs a pod's command as a plain process on a loopback address
// of its own, with folders for its volumes. It acts only within sync, so pods stay as they are between two calls of that.
type kubelet struct {
	*controlPlane
	workshop harness.Workshop
	network  string
	// Both are by the pod's name.
	addresses map[string]string
	running   map[string]*process
	// whileDown is called once a pod's process has ended, before another takes its place.
	whileDown func(pod)
}

type process struct {
	pod
	*harness.Spawned
	args []string
	// isReady is set once its probe has passed.
	isReady bool
}

func newKubelet(t *testing.T, c *controlPlane) *kubelet {
	return &kubelet{
		controlPlane: c, workshop: harness.NewWorkshop(t), network: fmt.Sprintf("127.%d.%d", 1+rand.IntN(254), rand.IntN(256)),
		addresses: map[string]string{}, running: map[string]*process{},
	}
}

func (k *kubelet) addressOf(pod string) string {
	if k.addresses[pod] == "" {
		k.addresses[pod] = fmt.Sprint(k.network, ".", len(k.addresses)+1)
	}
	return k.addresses[pod]
}

// sync starts, probes and stops the processes of the pods that the control plane has scheduled.
func (k *kubelet) sync(ctx context.Context) {
	var pods struct{ Items []pod }
	k.must(http.MethodGet, namespaced+"/pods", "", &pods)
	for _, p := range pods.Items {
		running := k.running[p.Metadata.Name]
		switch {
		case p.Spec.NodeName == "":
		case running == nil:
			k.startPod(p)
		case p.Metadata.DeletionTimestamp != "":
			k.stopPod(running)
		default:
			require.True(k.t, running.Alive(), "%s has ended by itself", p.Metadata.Name)
			k.probePod(ctx, running)
		}
	}
}

func (k *kubelet) startPod(p pod) {
	for _, c := range p.Spec.InitContainers {
		output, err := k.initCommand(p, c).CombinedOutput()
		require.NoError(k.t, err, "%s: %s", p.Metadata.Name, output)
	}
	c := p.Spec.Containers[0]
	workshop := k.workshop
	workshop.Env = append(k.environment(p, c), "GOMAXPROCS=2")
	// A flag such as --listen=:7100 stands for the pod's own addresses.
	replacements := []string{"=:", "=" + k.addressOf(p.Metadata.Name) + ":"}
	for _, variable := range workshop.Env {
		name, value, _ := strings.Cut(variable, "=")
		replacements = append(replacements, "$("+name+")", value)
	}
	for _, mount := range c.VolumeMounts {
		replacements = append(replacements, "="+mount.MountPath+"/", "="+k.volume(p, mount.Name)+"/")
	}
	replacer := strings.NewReplacer(replacements...)
	var args []string
	for _, arg := range c.Args {
		args = append(args, k.resolve(replacer.Replace(arg)))
	}
	k.running[p.Metadata.Name] = &process{pod: p, Spawned: workshop.Spawn(p.Metadata.Name, args...), args: args}
}

func (k *kubelet) initCommand(p pod, c container) *exec.Cmd {
	command := exec.Command(c.Command[0], c.Command[1:]...)
	command.Env = k.environment(p, c)
	return command
}

func (k *kubelet) environment(p pod, c container) (variables []string) {
	for _, source := range c.EnvFrom {
		for name, value := range k.secret(source.SecretRef.Name) {
			variables = append(variables, name+"="+string(value))
		}
	}
	downward := map[string]string{
		"metadata.name": p.Metadata.Name, "metadata.labels['" + zoneLabel + "']": p.Metadata.Labels[zoneLabel], "requests.cpu": c.Resources.Requests["cpu"],
	}
	for _, v := range c.Env {
		variables = append(variables, v.Name+"="+v.Value+downward[v.ValueFrom.FieldRef.FieldPath+v.ValueFrom.ResourceFieldRef.Resource])
	}
	return variables
}

func (k *kubelet) secret(name string) map[string][]byte {
	var secret struct{ Data map[string][]byte }
	k.must(http.MethodGet, namespaced+"/secrets/"+name, "", &secret)
	return secret.Data
}

// volume returns a folder, which outlives the pod only if it stands for a claim.
func (k *kubelet) volume(p pod, name string) (dir string) {
	for _, v := range p.Spec.Volumes {
		if v.Name != name {
			continue
		}
		dir = filepath.Join(k.workshop.Dir, p.Metadata.UID, name)
		if claim := v.PersistentVolumeClaim.ClaimName; claim != "" {
			dir = filepath.Join(k.workshop.Dir, claim)
		}
		require.NoError(k.t, os.MkdirAll(dir, 0o770))
		if v.Secret.SecretName != "" {
			for key, value := range k.secret(v.Secret.SecretName) {
				require.NoError(k.t, os.WriteFile(filepath.Join(dir, key), value, 0o440))
			}
		}
	}
	return dir
}

var podName = regexp.MustCompile(`([\w-]+)\.([\w-]+)\.` + namespace + `\.svc\.cluster\.local`)

// resolve puts addresses in place of pods' names, and requires that DNS would know each before its pod is ready.
func (k *kubelet) resolve(arg string) string {
	return podName.ReplaceAllStringFunc(arg, func(name string) string {
		parts := podName.FindStringSubmatch(name)
		var service struct {
			Spec struct {
				ClusterIP                string
				PublishNotReadyAddresses bool
			}
		}
		k.must(http.MethodGet, namespaced+"/services/"+parts[2], "", &service)
		require.True(k.t, service.Spec.ClusterIP == "None" && service.Spec.PublishNotReadyAddresses, name)
		require.Regexp(k.t, "^"+parts[2]+`-\d+$`, parts[1])
		return k.addressOf(parts[1])
	})
}

// urlOf returns the URL of a pod's named port.
func (k *kubelet) urlOf(p pod, portName string) string {
	for _, port := range p.Spec.Containers[0].Ports {
		if port.Name == portName {
			return fmt.Sprintf("http://%s:%d", k.addressOf(p.Metadata.Name), port.ContainerPort)
		}
	}
	require.FailNow(k.t, p.Metadata.Name+" has no port "+portName)
	return ""
}

func (k *kubelet) ask(ctx context.Context, p pod, probe probe) error {
	_, err := (&contract.Client{URL: k.urlOf(p, probe.HTTPGet.Port)}).Do(ctx, http.MethodGet, probe.HTTPGet.Path, nil, nil)
	return err
}

// probePod never takes readiness back, since a busy machine would then steer the rollout.
func (k *kubelet) probePod(ctx context.Context, p *process) {
	c := p.Spec.Containers[0]
	if p.isReady || k.ask(ctx, p.pod, c.LivenessProbe) != nil || k.ask(ctx, p.pod, c.ReadinessProbe) != nil {
		return
	}
	p.isReady = true
	k.must(http.MethodPatch, namespaced+"/pods/"+p.Metadata.Name+"/status", `{"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": "True"}]}}`, nil)
}

func (k *kubelet) stopPod(p *process) {
	p.Stop()
	delete(k.running, p.Metadata.Name)
	k.whileDown(p.pod)
	k.must(http.MethodDelete, namespaced+"/pods/"+p.Metadata.Name+"?gracePeriodSeconds=0", "", nil)
}

// ready returns the pods of a role whose probes have passed.
func (k *kubelet) ready(role string) (pods []pod) {
	for _, p := range k.running {
		if p.role() == role && p.isReady {
			pods = append(pods, p.pod)
		}
	}
	return pods
}
