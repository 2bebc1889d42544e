# The volume of one validator, and a pod that prepares it. Give each validator its own namespace.
# Requires Kubernetes 1.29 and a CSI driver that supports ReadWriteOncePod.
#
# 1. Generate the keys on the volume, because only that home gets the empty vote record with which a
#    new chain starts. HOST is a DNS name for the load balancer of validator.yaml. Back up keys/,
#    and send descriptor.json to whoever assembles the genesis.
#
#      umask 077    # kubectl cp does not keep the modes of the keys
#      kubectl apply -f validator-setup.yaml
#      kubectl wait --for=condition=Ready --timeout=5m pod/basalt-setup
#      kubectl exec basalt-setup -- basalt validator init --home /var/lib/basalt/home --peer-address HOST:7101
#      kubectl cp basalt-setup:/var/lib/basalt/home/descriptor.json descriptor.json
#      kubectl cp basalt-setup:/var/lib/basalt/home/keys keys
#      kubectl create secret generic basalt-keys --from-file=keys
#
# 2. Once the Secret exists, install the bundle and start the node. HASH is the chain id.
#
#      kubectl exec basalt-setup -- rm -rf /var/lib/basalt/home/keys
#      kubectl cp bundle basalt-setup:/var/lib/basalt/bundle
#      kubectl create configmap basalt-chain --from-literal=id=HASH
#      kubectl delete pod basalt-setup
#      kubectl apply -f validator.yaml
#
# To replace a lost volume, delete the StatefulSet and the claim, and make sure that the old pod has
# stopped. Then apply this file and repeat step 2 with a current bundle. The validator has no vote
# record, so it votes only after it has caught up. Never restore or clone a volume.
#
# `kubectl delete -f` on this file deletes the volume.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: basalt-validator
spec:
  # Only one pod can mount the claim, so a second replica with the same keys stays pending.
  accessModes: [ReadWriteOncePod]
  resources:
    requests:
      # History grows without a retention. See docs/storage.md.
      storage: 500Gi
---
apiVersion: v1
kind: Pod
metadata:
  name: basalt-setup
spec:
  terminationGracePeriodSeconds: 1
  automountServiceAccountToken: false
  enableServiceLinks: false
  securityContext:
    runAsNonRoot: true
    runAsUser: 10001
    runAsGroup: 10001
    fsGroup: 10001
    # The default policy visits every file of the volume at each start.
    fsGroupChangePolicy: OnRootMismatch
    seccompProfile: {type: RuntimeDefault}
  containers:
    - name: setup
      image: basalt:0.6.0
      command: [sleep, infinity]
      resources:
        requests: {cpu: 100m, memory: 256Mi}
        limits: {memory: 256Mi}
      securityContext:
        allowPrivilegeEscalation: false
        readOnlyRootFilesystem: true
        capabilities: {drop: [ALL]}
      volumeMounts:
        - {name: storage, mountPath: /var/lib/basalt}
  volumes:
    - name: storage
      persistentVolumeClaim: {claimName: basalt-validator}
