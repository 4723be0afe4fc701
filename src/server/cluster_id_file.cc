#include "server/cluster_id_file.h"

#include "runtime/file.h"

namespace widecore::server {

Task<Result<std::optional<Uuid>>> load_configured_cluster_id(const Configuration& configuration) {
  const std::string& path = configuration.cluster_id_file;
  if (path.empty()) co_return configuration.cluster_id;
  const Result<ByteBuffer> contents = co_await read_whole_file(path);
  if (!contents && contents.error().code == ErrorCode::not_found)
    co_return configuration.cluster_id;
  if (!contents) {
    co_return make_error(contents.error().code, "{}; check the setting cluster_id_file",
                         contents.error().message);
  }
  const Bytes text = contents->view();
  const std::optional<Uuid> id = parse_uuid(text.substr(0, text.find_last_not_of(" \r\n") + 1));
  if (!id) {
    co_return make_error(ErrorCode::invalid_configuration, "cluster_id_file {} holds no UUID",
                         path);
  }
  if (configuration.cluster_id.value_or(*id) != *id) {
    co_return make_error(ErrorCode::invalid_configuration,
                         "cluster_id_file {} holds {}, but the setting cluster_id is {}", path,
                         format_uuid(*id), format_uuid(*configuration.cluster_id));
  }
  co_return id;
}

Task<> save_cluster_id(const Configuration& configuration, Uuid cluster_id) {
  const auto configured_id = co_await load_configured_cluster_id(configuration);
  if (configuration.cluster_id_file.empty() || (configured_id && configured_id->has_value())) {
    co_return;
  }
  const std::string line = format_uuid(cluster_id) + '\n';
  const Result<> saved = co_await replace_file(configuration.cluster_id_file, line);
  if (!saved) log_warning("cannot write cluster_id_file: {}", saved.error().message);
}

}  // namespace widecore::server
