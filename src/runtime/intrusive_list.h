#pragma once

namespace widecore {

// The base class of an element of an IntrusiveList. It unlinks itself when it is destroyed.
class ListNode {
 public:
  ListNode() = default;
  ListNode(const ListNode&) = delete;
  ListNode& operator=(const ListNode&) = delete;
  ~ListNode() { unlink(); }

  bool is_linked() const { return next_ != this; }
  // This node must not be linked, and `next` must be.
  void link_before(ListNode& next) {
    previous_ = next.previous_;
    next_ = &next;
    next.previous_ = previous_->next_ = this;
  }
  void unlink() {
    previous_->next_ = next_;
    next_->previous_ = previous_;
    previous_ = next_ = this;
  }

 private:
  template <typename T>
  friend class IntrusiveList;
  ListNode* previous_ = this;
  ListNode* next_ = this;
};

// A doubly linked list that does not own its elements. T derives from ListNode.
template <typename T>
class IntrusiveList {
 public:
  IntrusiveList() = default;
  ~IntrusiveList() {
    while (!empty()) pop_front();
  }

  bool empty() const { return !head_.is_linked(); }
  T& front() const { return static_cast<T&>(*head_.next_); }
  // `element` must not be linked.
  void push_back(T& element) { static_cast<ListNode&>(element).link_before(head_); }
  T& pop_front() {
    T& element = front();
    head_.next_->unlink();
    return element;
  }
  // Moves all elements of `source` to the end of this list.
  void splice_back(IntrusiveList& source) {
    if (source.empty()) return;
    ListNode& source_head = source.head_;
    source_head.next_->previous_ = head_.previous_;
    source_head.previous_->next_ = &head_;
    head_.previous_->next_ = source_head.next_;
    head_.previous_ = source_head.previous_;
    source_head.previous_ = source_head.next_ = &source_head;
  }

 private:
  ListNode head_;
};

}  // namespace widecore
