# An example of three nodes, which has NOT been run on Kubernetes.
# See docs/manual/operations.md#containers.
#
# It needs the image of the Dockerfile, seccomp.json as widecore.json in the seccomp directory
# of each kubelet, and:
#   kubectl create secret generic widecore --from-file=password --from-file=secret
# It has no TLS, so `widecore admin` needs --password-file and --allow-plaintext-password.
#
# A pod gets a new IP address at each start, and is known by its host id:
# see docs/manual/addresses.md.
# At its first start it exits, and is restarted, until the names of all seeds resolve or a seed
# has a cluster. Once all pods run, found the cluster by hand, on the pod with the lowest address:
#   widecore admin --host ADDRESS --password-file password --allow-plaintext-password found-cluster
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: widecore}
spec:
  serviceName: widecore
  replicas: 3
  podManagementPolicy: Parallel  # found-cluster needs all seeds.
  # Set OnDelete for the upgrade from 0.3.0, whose pods have no preStop hook.
  updateStrategy: {type: RollingUpdate}
  selector:
    matchLabels: {app: widecore}
  template:
    metadata:
      labels: {app: widecore}
    spec:
      # The longest wait of the preStop hook. To stop the whole cluster, delete the pods with
      # --grace-period=30.
      terminationGracePeriodSeconds: 86400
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
              host_id=$(printf %s "$POD_NAMESPACE/$POD_NAME" | md5sum |
                sed -E 's/(.{8})(.{4})(.{4})(.{4})(.{12}).*/\1-\2-\3-\4-\5/')
              exec widecore server --listen-address 0.0.0.0 --advertised-address "$POD_IP" \
                --host-id "$host_id" --cluster-id "${CLUSTER_ID-}" \
                --seeds widecore-0.widecore,widecore-1.widecore,widecore-2.widecore \
                --data-directory /var/lib/widecore/data --memory-per-core 3G \
                --runtime-directory /run/widecore-runtime \
                --superuser-password-file /run/widecore/password \
                --cluster-secret-file /run/widecore/secret
          env:
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - name: CLUSTER_ID  # The Job below publishes it once the cluster has formed.
              valueFrom:
                configMapKeyRef: {name: widecore-identity, key: cluster_id, optional: true}
          resources:
            # With the kubelet's static CPU manager, whole CPUs are exclusive to the pod.
            limits: {cpu: 4, memory: 16Gi}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          lifecycle:
            # The node exits once every quorum can spare it, which also ends the hook.
            preStop:
              exec: {command: [sh, -c, "kill -URG 1; sleep infinity"]}
          startupProbe:
            httpGet: {path: /health, port: 9180}
            terminationGracePeriodSeconds: 30
            failureThreshold: 60
          livenessProbe:
            httpGet: {path: /health, port: 9180}
            timeoutSeconds: 5
            terminationGracePeriodSeconds: 30
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /ready, port: 9180}
          volumeMounts:
            - {name: data, mountPath: /var/lib/widecore}
            - {name: runtime, mountPath: /run/widecore-runtime}
            - {name: secrets, mountPath: /run/widecore, readOnly: true}
      volumes:
        # It outlives a container, but not the pod: a recreated pod starts as after a reboot.
        - name: runtime
          emptyDir: {medium: Memory, sizeLimit: 1Mi}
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
  publishNotReadyAddresses: true  # A pod needs the names of the others to become ready.
  selector: {app: widecore}
  ports:
    - {name: internode, port: 7000}
---
# The contact point of clients. Its address stays when all pods move.
apiVersion: v1
kind: Service
metadata: {name: widecore-cql}
spec:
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
# With this ConfigMap, pods that have lost their volumes found no second cluster. Delete it and the
# Job together with the volumes, to start a new cluster.
apiVersion: batch/v1
kind: Job
metadata: {name: widecore-identity}
spec:
  template:
    spec:
      serviceAccountName: widecore-identity
      restartPolicy: OnFailure
      securityContext:
        runAsUser: 1000
        fsGroup: 1000
      initContainers:
        - name: read-cluster-id
          image: registry.example.com/widecore
          command: [sh, -ec]
          args:
            - |
              until [ -s cluster_id ]; do
                sleep 1
                widecore admin --host "$NODE" status --json --password-file "$PASSWORD_FILE" \
                  --allow-plaintext-password |
                  sed -En 's/.*"cluster_id": *"([^"]+)".*/\1/p' | tr -d '\n' >cluster_id
              done
          workingDir: /identity
          env:
            - {name: NODE, value: widecore-0.widecore}
            - {name: PASSWORD_FILE, value: /run/widecore/password}
          securityContext:
            seccompProfile: {type: Localhost, localhostProfile: widecore.json}
          volumeMounts:
            - {name: identity, mountPath: /identity}
            - {name: secrets, mountPath: /run/widecore, readOnly: true}
      containers:
        - name: publish-cluster-id
          image: registry.k8s.io/kubectl:v1.34.0  # Use the version of your Kubernetes.
          args: [create, configmap, widecore-identity, --from-file=/identity/cluster_id]
          volumeMounts:
            - {name: identity, mountPath: /identity}
      volumes:
        - name: identity
          emptyDir: {}
        - name: secrets
          secret: {secretName: widecore, defaultMode: 0440}
---
apiVersion: v1
kind: ServiceAccount
metadata: {name: widecore-identity}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: widecore-identity}
rules:
  - {apiGroups: [""], resources: [configmaps], verbs: [create]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: widecore-identity}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: widecore-identity}
subjects:
  - {kind: ServiceAccount, name: widecore-identity}
