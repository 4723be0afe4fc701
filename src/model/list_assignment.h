#pragma once

#include "model/cell.h"

// Last-write-wins for whole lists with one timestamp. The paths of an assigned list start with an
// id, and its *marker* is a deleted cell whose path is that id. A marker covers the cells of
// assignments with greater ids, up to its timestamp.
namespace widecore {

// No key component starts with this, and no path of an appended element or of a field does.
inline constexpr Bytes kAssignmentIdPrefix("\x80\0\0\0", 4);
inline constexpr size_t kAssignmentIdSize = 12;

// Empty unless `path` belongs to an assigned list.
inline Bytes get_assignment_id(Bytes path) {
  return path.starts_with(kAssignmentIdPrefix) ? path.substr(0, kAssignmentIdSize) : Bytes();
}

inline bool is_assignment_marker(const Cell& cell) {
  return cell.is_deleted && cell.path.size() == kAssignmentIdSize &&
         cell.path.starts_with(kAssignmentIdPrefix);
}

}  // namespace widecore
