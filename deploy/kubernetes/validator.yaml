# One validator. Follow the steps in validator-setup.yaml first.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: basalt-validator
spec:
  # Two processes with one key can sign twice. A StatefulSet replaces its pod only after that pod has
  # stopped, so never force-delete the pod of a machine that may still run.
  replicas: 1
  # With OrderedReady, a pod that is not ready blocks the update that would repair it.
  podManagementPolicy: Parallel
  serviceName: basalt-validator
  selector:
    matchLabels: &labels {app.kubernetes.io/name: basalt, app.kubernetes.io/component: validator}
  template:
    metadata:
      labels: *labels
    spec:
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
      initContainers:
        - name: join
          image: basalt:0.6.0
          command:
            - sh
            - -euc
            - |
              # `basalt recovery join` renames data/, which therefore must not be a mount point.
              home=/var/lib/basalt/home
              mkdir -p -m 700 $home
              # A mount inside the home would make root the owner of a new home. This fails while
              # the generated keys/ is still on the volume.
              ln -sfT /etc/basalt/keys $home/keys
              # `validator join` writes config.toml last, so an interrupted run is repeated.
              test -e $home/config.toml || basalt validator join --home $home \
                --bundle /var/lib/basalt/bundle --chain-id "$CHAIN_ID"
          env:
            - name: CHAIN_ID
              valueFrom:
                configMapKeyRef: {name: basalt-chain, key: id}
          # Headroom for 1 GB of shard state, its snapshots and a backlog. A CPU limit would throttle
          # the node past its deadlines.
          resources: &resources
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext: &security-context
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts: &volume-mounts
            - {name: storage, mountPath: /var/lib/basalt}
            - {name: keys, mountPath: /etc/basalt/keys, readOnly: true}
      containers:
        - name: node
          image: basalt:0.6.0
          args:
            - node
            - --home=/var/lib/basalt/home
            - --set=api.listen_address=0.0.0.0:7100
            # For probes and Prometheus. The network policy below admits nobody else.
            - --set=api.allow_unauthenticated=true
            - --set=network.listen_address=0.0.0.0:7101
            - --set=log.format=json
            # The quoted keys of the gateways. This overrides config.toml, so a change restarts the pod.
            - '--set=network.allowed_observers=[]'
          ports:
            - {name: api, containerPort: 7100, protocol: TCP}
            - {name: peer-tcp, containerPort: 7101, protocol: TCP}
            - {name: peer-udp, containerPort: 7101, protocol: UDP}
          # The API listens only once the store is open. Allow an hour for that.
          startupProbe:
            httpGet: {path: /healthz, port: api}
            periodSeconds: 5
            timeoutSeconds: 5
            failureThreshold: 720
          # Not /readyz, which fails on every node while the chain is halted.
          livenessProbe:
            httpGet: {path: /healthz, port: api}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: api}
            periodSeconds: 2
            timeoutSeconds: 2
          resources: *resources
          securityContext: *security-context
          volumeMounts: *volume-mounts
      volumes:
        - name: storage
          persistentVolumeClaim: {claimName: basalt-validator}
        - name: keys
          # The files belong to root and fsGroup. A node refuses the default mode, 0644.
          secret: {secretName: basalt-keys, defaultMode: 0440}
---
# Pod addresses for Prometheus.
apiVersion: v1
kind: Service
metadata:
  name: basalt-validator
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: basalt, app.kubernetes.io/component: validator}
  ports:
    - {name: api, port: 7100, targetPort: api, protocol: TCP}
---
# The load balancer must support TCP and UDP on one address.
apiVersion: v1
kind: Service
metadata:
  name: basalt-validator-peer
spec:
  type: LoadBalancer
  # A validator becomes ready only after it has connected to its peers.
  publishNotReadyAddresses: true
  # Preserves the source addresses, by which a node limits handshakes.
  externalTrafficPolicy: Local
  selector: {app.kubernetes.io/name: basalt, app.kubernetes.io/component: validator}
  ports:
    - {name: peer-tcp, port: 7101, targetPort: peer-tcp, protocol: TCP}
    - {name: peer-udp, port: 7101, targetPort: peer-udp, protocol: UDP}
---
# The API reveals every balance. Without a network plugin that enforces this policy, every pod reaches it.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: basalt-validator
spec:
  podSelector:
    matchLabels: {app.kubernetes.io/name: basalt, app.kubernetes.io/component: validator}
  policyTypes: [Ingress]
  ingress:
    - ports:
        - {port: 7101, protocol: TCP}
        - {port: 7101, protocol: UDP}
    - ports:
        - {port: 7100, protocol: TCP}
      from:
        - namespaceSelector:
            matchLabels: {kubernetes.io/metadata.name: monitoring}
