import com.google.common.base.Throwables;

/** A defect of the input, with a message for the operator. */
final class InputException extends RuntimeException {
  private static final long serialVersionUID = 1;

  InputException(String format, Object... arguments) {
    super(String.format(format, arguments));
  }

  /** Returns the message of an InputException among the causes, or else describes the failure. */
  static String formatFailure(Throwable failure) {
    var text = new StringBuilder("the SSTable reader failed");
    for (Throwable cause : Throwables.getCausalChain(failure)) {
      if (cause instanceof InputException) return cause.getMessage();
      if (text.indexOf(cause.toString()) < 0) text.append(": ").append(cause);
    }
    return text.toString();
  }
}
