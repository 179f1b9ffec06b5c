#!/bin/sh
# Starts the control plane, on the switch that connects the nodes. $SHARED is a directory of all machines.
set -eu
ip link add switch up address 02:00:00:00:00:01 type bridge
ip address add 192.0.2.1/24 dev switch
ip address add 2001:db8::1/64 dev switch nodad
testdata/serve-http >/var/log/httpd.log 2>&1 &

cd "$SHARED"
token=$(cat /proc/sys/kernel/random/uuid)
echo "$token,admin,admin,system:masters" >tokens.csv
openssl genrsa -out accounts.key 2048
kubectl config set-cluster test --server https://192.0.2.1:6443 --insecure-skip-tls-verify
kubectl config set-credentials admin --token "$token"
kubectl config set-context test --cluster test --user admin
kubectl config use-context test

etcd --data-dir /var/lib/etcd >/var/log/etcd.log 2>&1 &
kube-apiserver --etcd-servers http://127.0.0.1:2379 --advertise-address 192.0.2.1 --cert-dir /run/certificates \
	--token-auth-file tokens.csv --authorization-mode RBAC --allow-privileged --service-cluster-ip-range 10.96.0.0/24,fd00:96::/112 \
	--service-account-issuer https://kubernetes.default.svc --service-account-key-file accounts.key \
	--service-account-signing-key-file accounts.key --kubelet-preferred-address-types InternalIP >/var/log/apiserver.log 2>&1 &
echo $! >/run/apiserver.pid
timeout 120 sh -c 'until kubectl get --raw /readyz; do sleep 0.5; done'
kube-controller-manager --kubeconfig "$KUBECONFIG" --leader-elect=false --root-ca-file /run/certificates/apiserver.crt \
	--service-account-private-key-file accounts.key --kube-api-qps 200 --kube-api-burst 400 >/var/log/controllers.log 2>&1 &
kube-scheduler --kubeconfig "$KUBECONFIG" --leader-elect=false >/var/log/scheduler.log 2>&1 &
