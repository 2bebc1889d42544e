# Gateways: observers that store no shard. Each pod generates its own key on its own volume, which also
# keeps its trust in the validators current. HASH is the chain id.
#
#      kubectl create configmap basalt-bundle --from-file=bundle
#      kubectl create configmap basalt-chain --from-literal=id=HASH
#      kubectl create configmap basalt-access --from-file=access
#      kubectl create secret generic basalt-gateway-tls --from-file=tls
#      kubectl apply -f gateway.yaml
#      kubectl logs basalt-gateway-0 --container init
#
# access/ has access.json, and tls/ has tls.crt and tls.key. Running pods apply a replacement of either
# once the kubelet has synced it, which can take two minutes. See docs/access.md.
#
# The log ends with the pod's key. The pod becomes ready once the validators have it in
# network.allowed_observers. The ConfigMap omits snapshots/, and holds at most 1 MiB. Replace it with a
# current bundle before you add a replica.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: basalt-gateway
spec:
  replicas: 2
  podManagementPolicy: Parallel
  serviceName: basalt-gateway-pods
  selector:
    matchLabels: &labels {app.kubernetes.io/name: basalt, app.kubernetes.io/component: gateway}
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
        - name: init
          image: basalt:0.6.0
          command:
            - sh
            - -euc
            - |
              home=/var/lib/basalt/home
              if ! test -e $home/config.toml; then
                mkdir -p -m 700 $home
                basalt observer init --home $home --bundle /etc/basalt/bundle \
                  --chain-id "$CHAIN_ID" > $home/init.log
              fi
              cat $home/init.log
          env:
            - name: CHAIN_ID
              valueFrom:
                configMapKeyRef: {name: basalt-chain, key: id}
          resources: &resources
            requests: {cpu: "2", memory: 2Gi}
            limits: {memory: 2Gi}
          securityContext: &security-context
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: storage, mountPath: /var/lib/basalt}
            - {name: bundle, mountPath: /etc/basalt/bundle, readOnly: true}
      containers:
        - name: node
          image: basalt:0.6.0
          args:
            - node
            - --home=/var/lib/basalt/home
            - --set=api.listen_address=0.0.0.0:7100
            - --set=api.access_file=/etc/basalt/access/access.json
            - --set=api.tls_certificate_file=/etc/basalt/tls/tls.crt
            - --set=api.tls_key_file=/etc/basalt/tls/tls.key
            # Raise the memory by 50 KB for each further connection.
            - --set=api.max_connections=16384
            - --set=log.format=json
          ports:
            - {name: api, containerPort: 7100, protocol: TCP}
          # The API listens only once the store is open. Allow an hour for that.
          startupProbe:
            httpGet: {path: /healthz, port: api, scheme: HTTPS}
            periodSeconds: 5
            timeoutSeconds: 5
            failureThreshold: 720
          # Not /readyz, which fails on every node while the chain is halted.
          livenessProbe:
            httpGet: {path: /healthz, port: api, scheme: HTTPS}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: api, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          resources: *resources
          securityContext: *security-context
          volumeMounts:
            - {name: storage, mountPath: /var/lib/basalt}
            - {name: access, mountPath: /etc/basalt/access, readOnly: true}
            - {name: tls, mountPath: /etc/basalt/tls, readOnly: true}
      volumes:
        - name: access
          configMap: {name: basalt-access, defaultMode: 0440}
        - name: tls
          secret: {secretName: basalt-gateway-tls, defaultMode: 0440}
        - name: bundle
          configMap: {name: basalt-bundle, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: storage
      spec:
        accessModes: [ReadWriteOncePod]
        resources:
          requests:
            # Blocks accumulate without a retention. See docs/history.md.
            storage: 100Gi
---
# The address for clients.
apiVersion: v1
kind: Service
metadata:
  name: basalt-gateway
spec:
  selector: {app.kubernetes.io/name: basalt, app.kubernetes.io/component: gateway}
  ports:
    - {name: api, port: 7100, targetPort: api, protocol: TCP}
---
# Pod addresses for Prometheus.
apiVersion: v1
kind: Service
metadata:
  name: basalt-gateway-pods
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: basalt, app.kubernetes.io/component: gateway}
  ports:
    - {name: api, port: 7100, targetPort: api, protocol: TCP}
---
# Add your ingress or load balancer to serve clients outside the cluster.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: basalt-gateway
spec:
  podSelector:
    matchLabels: {app.kubernetes.io/name: basalt, app.kubernetes.io/component: gateway}
  policyTypes: [Ingress]
  ingress:
    - ports:
        - {port: 7100, protocol: TCP}
      from:
        - podSelector:
            matchLabels: {basalt-client: "true"}
        - namespaceSelector:
            matchLabels: {kubernetes.io/metadata.name: monitoring}
