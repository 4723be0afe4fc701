# An example of three nodes, which has NOT been run on Kubernetes. See docs/operations.md#containers.
#
# It needs an image with the Debian package, seccomp.json as widecore.json in the seccomp directory
# of each kubelet, and:
#   kubectl create secret generic widecore --from-file=password --from-file=secret
#
# A node cannot change its IP address, so each pod advertises that of its own Service. Never delete
# one of these Services while its node is a member.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: widecore}
spec:
  serviceName: widecore
  replicas: 3
  podManagementPolicy: Parallel  # The cluster forms once all seeds run.
  updateStrategy: {type: OnDelete}  # Run `widecore admin check-safe-to-stop` before each deletion.
  selector:
    matchLabels: {app: widecore}
  template:
    metadata:
      labels: {app: widecore}
    spec:
      terminationGracePeriodSeconds: 30
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: widecore}
      securityContext:
        runAsUser: 1000
        runAsGroup: 1000
        fsGroup: 1000
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: Localhost, localhostProfile: widecore.json}
      containers:
        - name: widecore
          image: registry.example.com/widecore
          command: [sh, -ec]
          args:
            - |
              address=$(getent hosts "$HOSTNAME-address" | cut -d ' ' -f 1)
              test -n "$address"
              exec widecore server --listen-address 0.0.0.0 --advertised-address "$address" \
                --seeds widecore-0-address,widecore-1-address,widecore-2-address \
                --data-directory /var/lib/widecore/data --memory-per-core 3G \
                --superuser-password-file /run/widecore/password \
                --cluster-secret-file /run/widecore/secret
          resources:
            # With the kubelet's static CPU manager, whole CPUs are exclusive to the pod.
            limits: {cpu: 4, memory: 16Gi}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          startupProbe:
            httpGet: {path: /health, port: 9180}
            failureThreshold: 60
          livenessProbe:
            httpGet: {path: /health, port: 9180}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /ready, port: 9180}
          volumeMounts:
            - {name: data, mountPath: /var/lib/widecore}
            - {name: secrets, mountPath: /run/widecore, readOnly: true}
      volumes:
        - name: secrets
          secret: {secretName: widecore, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 500Gi}
---
apiVersion: v1
kind: Service
metadata: {name: widecore}
spec:
  clusterIP: None
  selector: {app: widecore}
  ports:
    - {name: cql, port: 9042}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: widecore}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: widecore}
---
apiVersion: v1
kind: Service
metadata: {name: widecore-0-address}
spec:
  selector: {statefulset.kubernetes.io/pod-name: widecore-0}
  publishNotReadyAddresses: true
  ports:
    - {name: internode, port: 7000}
    - {name: cql, port: 9042}
    - {name: cql-shard-aware, port: 19042}
    - {name: http, port: 9180}
---
apiVersion: v1
kind: Service
metadata: {name: widecore-1-address}
spec:
  selector: {statefulset.kubernetes.io/pod-name: widecore-1}
  publishNotReadyAddresses: true
  ports:
    - {name: internode, port: 7000}
    - {name: cql, port: 9042}
    - {name: cql-shard-aware, port: 19042}
    - {name: http, port: 9180}
---
apiVersion: v1
kind: Service
metadata: {name: widecore-2-address}
spec:
  selector: {statefulset.kubernetes.io/pod-name: widecore-2}
  publishNotReadyAddresses: true
  ports:
    - {name: internode, port: 7000}
    - {name: cql, port: 9042}
    - {name: cql-shard-aware, port: 19042}
    - {name: http, port: 9180}
