//go:build integration

package kubernetes_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/embed"

	"github.com/spur-search/spur/internal/base/procattr"
	"github.com/spur-search/spur/test/harness"
	"github.com/spur-search/spur/test/tier"
)

// controlPlane is a real API server, scheduler and controller manager, which the test starts on loopback.
// Its programs get none of the user's environment, so that none of them can find another cluster.
type controlPlane struct {
	t               *testing.T
	dir, url, token string
	client          *http.Client
}

func startControlPlane(t *testing.T) *controlPlane {
	address := harness.FreeAddress(t)
	c := &controlPlane{t: t, dir: harness.NewWorkshop(t).Dir, url: "https://" + address, token: rand.Text()}
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	keyFile := c.write("accounts.key", string(pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)})))
	host, port, _ := net.SplitHostPort(address)
	c.start("kube-apiserver", "--etcd-servers="+c.startEtcd(), "--cert-dir="+c.dir,
		"--bind-address="+host, "--advertise-address="+host, "--secure-port="+port, "--endpoint-reconciler-type=none",
		"--token-auth-file="+c.write("tokens.csv", c.token+",test,test,system:masters\n"), "--anonymous-auth=false",
		"--service-account-key-file="+keyFile, "--service-account-signing-key-file="+keyFile, "--service-account-issuer="+c.url,
		"--service-cluster-ip-range=10.0.0.0/24",
		// The first is on by default since 1.35. The second would taint nodes that have no kubelet.
		"--feature-gates=PodTopologyLabelsAdmission=true", "--disable-admission-plugins=TaintNodesByCondition")
	authority := filepath.Join(c.dir, "apiserver.crt")
	harness.Eventually(t, "the API server", func(ctx context.Context) error {
		chain, err := os.ReadFile(authority)
		if err != nil {
			return err
		}
		roots := x509.NewCertPool()
		roots.AppendCertsFromPEM(chain)
		c.client = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
		return c.call(ctx, http.MethodGet, "/readyz", "", nil)
	})
	kubeconfig := "--kubeconfig=" + c.write("kubeconfig", fmt.Sprintf(`
apiVersion: v1
kind: Config
current-context: test
clusters: [{name: test, cluster: {server: %q, certificate-authority: %q}}]
users: [{name: test, user: {token: %q}}]
contexts: [{name: test, context: {cluster: test, user: test, namespace: %s}}]`, c.url, authority, c.token, namespace))
	c.start("kube-scheduler", kubeconfig, "--secure-port=0", "--leader-elect=false")
	c.start("kube-controller-manager", kubeconfig, "--secure-port=0", "--leader-elect=false", "--flex-volume-plugin-dir="+filepath.Join(c.dir, "plugins"),
		"--controllers=statefulset,disruption,persistentvolume-binder,serviceaccount")
	return c
}

func (c *controlPlane) startEtcd() (clientURL string) {
	config := embed.NewConfig()
	config.Dir, config.LogOutputs, config.UnsafeNoFsync = filepath.Join(c.dir, "etcd"), []string{filepath.Join(c.dir, "etcd.txt")}, true
	config.ListenClientUrls = []url.URL{{Scheme: "http", Host: harness.FreeAddress(c.t)}}
	config.ListenPeerUrls = []url.URL{{Scheme: "http", Host: harness.FreeAddress(c.t)}}
	config.AdvertiseClientUrls, config.AdvertisePeerUrls = config.ListenClientUrls, config.ListenPeerUrls
	config.InitialCluster = config.InitialClusterFromName(config.Name)
	server, err := embed.StartEtcd(config)
	require.NoError(c.t, err)
	c.t.Cleanup(server.Close)
	<-server.Server.ReadyNotify()
	return config.ListenClientUrls[0].String()
}

func (c *controlPlane) write(name, text string) (path string) {
	path = filepath.Join(c.dir, name)
	require.NoError(c.t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// isolated returns a command whose only home and kubeconfig are in dir.
func isolated(t *testing.T, dir, program string, args ...string) *exec.Cmd {
	command := exec.Command(tier.Program(t, program), args...)
	command.Env = []string{"HOME=" + dir, "KUBECONFIG=" + filepath.Join(dir, "kubeconfig"), "GOMAXPROCS=4"}
	command.SysProcAttr = procattr.Child()
	return command
}

func (c *controlPlane) start(program string, args ...string) {
	log, err := os.Create(filepath.Join(c.dir, program+".log"))
	require.NoError(c.t, err)
	defer log.Close()
	command := isolated(c.t, c.dir, program, args...)
	command.Stdout, command.Stderr = log, log
	require.NoError(c.t, command.Start())
	c.t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
}

// run runs helm or kubectl to its end.
func (c *controlPlane) run(program string, args ...string) string {
	c.t.Helper()
	output, err := isolated(c.t, c.dir, program, args...).CombinedOutput()
	require.NoError(c.t, err, "%s %v: %s", program, args, output)
	return string(output)
}

// call sends JSON, and decodes the answer into result unless that is nil.
func (c *controlPlane) call(ctx context.Context, method, path, body string, result any) error {
	request, err := http.NewRequestWithContext(ctx, method, c.url+path, bytes.NewBufferString(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	request.Header.Set("Content-Type", "application/json")
	if method == http.MethodPatch {
		request.Header.Set("Content-Type", "application/strategic-merge-patch+json")
	}
	response, err := c.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	switch {
	case err != nil:
		return err
	case response.StatusCode >= http.StatusMultipleChoices:
		return fmt.Errorf("%s %s: %s: %s", method, path, response.Status, answer)
	case result == nil:
		return nil
	}
	return json.Unmarshal(answer, result)
}

// must is call for what has to succeed at once.
func (c *controlPlane) must(method, path, body string, result any) {
	c.t.Helper()
	require.NoError(c.t, c.call(c.t.Context(), method, path, body, result))
}
